#include "preflight/swap_check.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace tfb {
namespace {

// The first line of the file names its columns.
bool has_swap_space(const std::filesystem::path& swaps_file) {
  std::ifstream input(swaps_file);
  std::string line;
  return std::getline(input, line) && std::getline(input, line);
}

// A line has the device as its third field, and the file system's options as its last.
bool has_noswap_option(const std::filesystem::path& mountinfo_file, dev_t device) {
  const std::string device_field = fmt::format(" {}:{} ", major(device), minor(device));
  std::ifstream input(mountinfo_file);
  for (std::string line; std::getline(input, line);) {
    if (line.find(device_field) == std::string::npos) continue;
    return line.find(",noswap", line.rfind(' ')) != std::string::npos;
  }
  return false;
}

}  // namespace

CheckFinding check_swap(const std::string& path, dev_t device,
                        const std::filesystem::path& proc_directory) {
  if (!has_swap_space(proc_directory / "swaps") ||
      has_noswap_option(proc_directory / "self/mountinfo", device)) {
    return {Severity::kOk, "swap", path + ": the buffers cannot be swapped out"};
  }
  return {Severity::kWarning, "swap",
          path +
              ": the buffers can be swapped out, which stalls frames; turn swap off, or use a "
              "tmpfs with the mount option noswap"};
}

}  // namespace tfb
