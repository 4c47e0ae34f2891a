#include "node/data_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "base/file_content.h"
#include "base/file_owner.h"

namespace tfb {
namespace {

// Any account that can read a directory can lock it, and so keep its node from starting. The
// others keep their search permission, and so their access to each file.
void revoke_public_read_permission(int directory) {
  struct stat status {};
  if (fstat(directory, &status) != 0 || (status.st_mode & S_IROTH) == 0) return;
  // It is a shared directory, such as /tmp.
  if ((status.st_mode & S_ISVTX) != 0) return;
  // The kernel would clear the bit that gives the buffers their group.
  if ((status.st_mode & S_ISGID) != 0 && geteuid() != 0 && status.st_gid != getegid() &&
      group_member(status.st_gid) == 0)
    return;
  // It fails unless the node owns the directory. The mode is then the administrator's choice.
  fchmod(directory, status.st_mode & ALLPERMS & ~S_IROTH);
}

}  // namespace

FileDescriptor lock_data_directory(const std::string& cluster_id, const NodeConfig& node,
                                   Duration timeout) {
  const std::string subject = "data_directory " + node.data_directory.string();
  try {
    create_synced_directories(node.data_directory);
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot create " + subject);
  }
  FileDescriptor lock(check_system_call(open(node.data_directory.c_str(), O_DIRECTORY | O_CLOEXEC),
                                        "cannot open " + subject));
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) check_system_call(-1, "cannot lock " + subject);
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(subject + " is locked by another process");
    }
    std::this_thread::sleep_for(2ms);
  }

  // The node's other files store a checksum of this text; see check_file_owner.
  constexpr std::string_view kMagic = "tfb-node 1 ";
  const std::filesystem::path path = node.data_directory / kIdentityFileName;
  const std::string expected = fmt::format("{}{} {} of cluster {}\n", kMagic,
                                           get_role_name(node.role), node.name, cluster_id);
  // Its buffer has recorded frames, whose ids a real frame can have too.
  if (!exists(path) && exists(node.data_directory / "replay.lock")) {
    throw std::runtime_error(subject + " is from `tfb replay`: delete it, or choose another");
  }
  const FileContent content = exists(path) ? read_file_content(path) : FileContent();
  check_readability(path, content);
  const std::string stored(content.bytes.begin(), content.bytes.end());
  // A power loss can leave the file empty or zero-filled.
  if (stored.find_first_not_of('\0') == std::string::npos) {
    replace_small_file(path, expected);
  } else if (stored != expected) {
    throw std::runtime_error(
        fmt::format("{} belongs to another node: its identity file has {:?}, expected {:?}",
                    subject, stored, expected));
  }
  revoke_public_read_permission(lock.get());
  return lock;
}

std::string read_small_file(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  return content.str();
}

void replace_small_file(const std::filesystem::path& path, std::string_view content) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  const std::string operation = "cannot write " + temporary_path.string();
  // Root runs some commands in another account's directory, so it must not follow a link.
  unlink(temporary_path.c_str());
  const FileDescriptor file(check_system_call(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666), operation));
  while (!content.empty()) {
    const ssize_t count = write(file.get(), content.data(), content.size());
    if (count < 0) check_system_call(-1, operation);
    content.remove_prefix(count);
  }
  std::filesystem::rename(temporary_path, path);
}

}  // namespace tfb
