#pragma once

#include <sys/types.h>

#include <filesystem>

#include "preflight/check_finding.h"

namespace tfb {

// Warns if the kernel may swap out the buffers at `path`, which is on the tmpfs `device`.
CheckFinding check_swap(const std::string& path, dev_t device,
                        const std::filesystem::path& proc_directory = "/proc");

}  // namespace tfb
