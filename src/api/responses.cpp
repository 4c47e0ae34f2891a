#include "api/responses.h"

#include <fmt/core.h>

#include <boost/beast/zlib/deflate_stream.hpp>
#include <boost/crc.hpp>

#include "base/check.h"
#include "config/cluster_config.h"
#include "operator/client/errors.h"
#include "operator/format/json.h"

namespace tfb {
namespace {

constexpr std::size_t kMinCompressedBytes = 8192;

// RFC 1952. Beast has only the deflate format, without this header and trailer.
std::string compress_gzip(const std::string& text) {
  namespace zlib = boost::beast::zlib;
  zlib::deflate_stream stream;
  stream.reset(/*level=*/1, /*windowBits=*/15, /*memLevel=*/8, zlib::Strategy::normal);
  std::string output("\x1f\x8b\x08\0\0\0\0\0\0\x03", 10);
  const std::size_t header_bytes = output.size();
  output.resize(header_bytes + stream.upper_bound(text.size()));
  zlib::z_params buffers{.next_in = text.data(),
                         .avail_in = text.size(),
                         .next_out = output.data() + header_bytes,
                         .avail_out = output.size() - header_bytes};
  boost::beast::error_code error;
  stream.write(buffers, zlib::Flush::finish, error);
  check_invariant(error == zlib::error::end_of_stream, "the compressed text fits its upper bound");
  output.resize(header_bytes + buffers.total_out);
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  for (const std::uint64_t field : {std::uint64_t{checksum.checksum()}, text.size()}) {
    for (int shift = 0; shift < 32; shift += 8) output += static_cast<char>(field >> shift);
  }
  return output;
}

unsigned get_error_status(const std::exception& error) {
  if (const auto* http_error = dynamic_cast<const HttpError*>(&error)) return http_error->status;
  if (const auto* failure = dynamic_cast<const OperatorError*>(&error)) {
    return failure->kind == OperatorError::Kind::kRefused ? 409 : 503;
  }
  if (dynamic_cast<const CancellationError*>(&error) != nullptr) return 503;
  const bool is_bad_input = dynamic_cast<const std::invalid_argument*>(&error) != nullptr ||
                            dynamic_cast<const ConfigError*>(&error) != nullptr;
  return is_bad_input ? 400 : 500;
}

}  // namespace

HttpResponse make_json_response(const Json& body) {
  HttpResponse response{.body = std::make_shared<std::string>(format_json(body) + "\n")};
  if (response.body->size() >= kMinCompressedBytes) {
    response.gzip_body = std::make_shared<std::string>(compress_gzip(*response.body));
  }
  return response;
}

HttpResponse make_error_response(const std::exception& error) {
  const auto* failure = dynamic_cast<const OperatorError*>(&error);
  Json body{{"error", error.what()},
            {"nodes", failure != nullptr ? Json(failure->node_names) : Json::array()}};
  if (dynamic_cast<const DeferralError*>(&error) != nullptr) body["is_deferred"] = true;
  HttpResponse response = make_json_response(body);
  response.status = get_error_status(error);
  if (const auto* http_error = dynamic_cast<const HttpError*>(&error)) {
    response.headers = http_error->headers;
  }
  return response;
}

HttpError make_limit_error(std::size_t max_count, std::string_view subject) {
  return {429,
          fmt::format("the server has its maximum of {} {}: repeat the request later", max_count,
                      subject),
          "Retry-After: 1\r\n"};
}

}  // namespace tfb
