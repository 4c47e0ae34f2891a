#include "cli/operator_options.h"
#include "net/identity.h"
#include "operator/format/json_text.h"

namespace tfb {

void add_key_command(CLI::App& app) {
  struct KeyOptions : OperatorOptions {
    std::string path;
  };
  const auto options = std::make_shared<KeyOptions>();
  const auto generate_key = [options] {
    const bool is_new = !std::filesystem::exists(options->path);
    if (is_new) create_key_file(options->path);
    read_key_file(options->path);
    options->print_report(
        {{"file", options->path}, {"result", is_new ? "generated" : "unchanged"}},
        [](const Json& report) { return fill_template("{file}: {result}\n", report); });
    return ExitStatus::kSuccess;
  };
  add_json_command(get_command_group(app, "key", "Manage keys"), "generate",
                   "Write a new random key to a file; keep the key if the file has one",
                   "tfb key generate /etc/tfb/cluster.key", *options, generate_key)
      .add_option("file", options->path, "The key file")
      ->required();
}

}  // namespace tfb
