#include <fcntl.h>

#include "recording/format.h"
#include "tfb/recording.h"

namespace tfb {

class RecordingWriter::Implementation {
 public:
  explicit Implementation(const std::filesystem::path& path)
      : path_(path), descriptor_(open_file(path, O_WRONLY | O_CREAT | O_EXCL)) {
    append_bytes({get_object_bytes(RecordingHeader{})});
  }

  void write_frame(const FrameView& frame) {
    const std::vector<PieceEntry> entries = make_piece_table(frame.pieces);
    const FrameHeader header = make_frame_header(frame.run_id, frame.frame_id, entries);
    const ByteView table = get_array_bytes<PieceEntry>(entries);
    std::vector<ByteView> parts{get_object_bytes(header), table,
                                get_padding(sizeof(header) + table.size())};
    for (const PieceView& piece : frame.pieces) {
      parts.push_back(piece.payload);
      parts.push_back(get_padding(piece.payload.size()));
    }
    append_bytes(parts);
  }

  void sync_file() { sync_file_and_directory(descriptor_.get(), path_); }

 private:
  static ByteView get_padding(std::uint64_t size_bytes) {
    static constexpr std::array<std::uint8_t, kPieceAlignmentBytes> kZeros{};
    return ByteView(kZeros).first(get_aligned_size(size_bytes) - size_bytes);
  }

  // Appends all parts or none.
  void append_bytes(const std::vector<ByteView>& parts) {
    std::uint64_t end_bytes = size_bytes_;
    try {
      for (const ByteView part : parts) {
        write_at_offset(descriptor_.get(), end_bytes, part);
        end_bytes += part.size();
      }
    } catch (const std::system_error& error) {
      const std::string operation = "cannot write " + path_.string();
      check_system_call(ftruncate(descriptor_.get(), static_cast<off_t>(size_bytes_)), operation);
      throw std::system_error(error.code(), operation);
    }
    size_bytes_ = end_bytes;
  }

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::uint64_t size_bytes_ = 0;
};

RecordingWriter::RecordingWriter(const std::filesystem::path& path)
    : implementation_(std::make_unique<Implementation>(path)) {}
RecordingWriter::~RecordingWriter() = default;
void RecordingWriter::write_frame(const FrameView& frame) { implementation_->write_frame(frame); }
void RecordingWriter::sync_file() { implementation_->sync_file(); }

}  // namespace tfb
