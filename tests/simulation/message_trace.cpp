#include "message_trace.h"

#include <boost/core/demangle.hpp>

#include "base/codec.h"
#include "protocol/messages.h"

namespace tfb::simulation {

namespace {

// An aggregate is printed as its type name and its fields, in declaration order.
template <typename T>
void append_text(const T& value, std::string& text) {
  using codec_detail::kIsInstance;
  const auto append_part = [&](const auto& part) {
    if (text.back() != '{' && text.back() != '[') text += ' ';
    append_text(part, text);
  };
  if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, std::string>) {
    text += fmt::format("{}", value);
  } else if constexpr (std::is_enum_v<T>) {
    append_text(to_integer(value), text);
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    text += fmt::format("{:.4f}s", to_seconds(value));
  } else if constexpr (std::is_same_v<T, FrameKey>) {
    text += fmt::format("{}/{}", value.run_id, value.frame_id);
  } else if constexpr (std::is_same_v<T, Bytes>) {
    text += fmt::format("({} bytes)", value.size());
  } else if constexpr (kIsInstance<T, std::optional>) {
    value ? append_text(*value, text) : append_text(std::string("none"), text);
  } else if constexpr (kIsInstance<T, std::variant>) {
    std::visit([&](const auto& alternative) { append_text(alternative, text); }, value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    append_text(value.first, text);
    append_part(value.second);
  } else if constexpr (codec_detail::Container<T> || codec_detail::FixedArray<T>) {
    text += '[';
    for (const auto& element : value) append_part(element);
    text += ']';
  } else {
    const std::string type_name = boost::core::demangle(typeid(T).name());
    text += type_name.substr(type_name.rfind(':') + 1) + '{';
    boost::pfr::for_each_field(value, append_part);
    text += '}';
  }
}

}  // namespace

void trace_message(const Host& source, const Host& destination, MessageKind kind,
                   ByteView message) {
  const Environment& environment = source.get_environment();
  if (!environment.is_tracing(TraceLevel::kMessages)) return;
  std::string text;
  if (kind == MessageKind::kToReplica) append_text(decode<NodeMessage>(message), text);
  if (kind == MessageKind::kToSender) append_text(decode<SenderMessage>(message), text);
  if (kind == MessageKind::kToReceiver) append_text(decode<ReceiverMessage>(message), text);
  environment.write_trace(TraceLevel::kMessages, "{} -> {}: {}", source.get_name(),
                          destination.get_name(), text);
}

}  // namespace tfb::simulation
