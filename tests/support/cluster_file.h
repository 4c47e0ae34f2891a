#pragma once

#include <fstream>
#include <sstream>

#include "config/cluster_config.h"
#include "support/temporary_directory.h"

namespace tfb {

// A valid cluster file in a temporary directory, which a test edits.
class ClusterFile {
 public:
  // Replaces the first occurrence of `old_text`, which must exist.
  ClusterFile& replace_text(const std::string& old_text, const std::string& new_text) {
    text.replace(text.find(old_text), old_text.size(), new_text);
    return *this;
  }

  // Takes the first example of the manual's configuration page.
  ClusterFile& read_example(const std::filesystem::path& docs_directory) {
    std::ostringstream page;
    page << std::ifstream(docs_directory / "reference/configuration.md").rdbuf();
    text = page.str().substr(page.str().find("```toml") + 7);
    text.resize(text.find("```"));
    return *this;
  }

  ClusterConfig load_config() const {
    const std::filesystem::path path = get_directory() / "cluster.toml";
    std::ofstream(path) << text;
    return load_cluster_config(path);
  }

  const std::filesystem::path& get_directory() const { return directory_.get_path(); }

  std::string text = R"(cluster_id = "test"
[[scheduler_group]]
names = "sched-[0-2]"
hosts = "127.0.0.[1-3]"
data_directory = "logs/{name}"
[[sender_group]]
names = "readout-[08-11]"
hosts = "127.0.0.1"
data_directory = "pieces/{name}"
piece_bytes = 1024
buffer_bytes = 8_000_000
[[receiver_group]]
names = "proc-[1-10]"
hosts = "127.0.0.1"
data_directory = "frames/{name}"
slot_bytes = 8192
capacity_hz = 40
)";

 private:
  TemporaryDirectory directory_;
};

}  // namespace tfb
