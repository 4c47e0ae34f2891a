#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "recording/format.h"
#include "tfb/recording.h"

namespace tfb {

class RecordingReader::Implementation {
 public:
  explicit Implementation(const std::filesystem::path& path) : file_(path, O_RDONLY, PROT_READ) {
    const RecordingHeader expected;
    if (!is_readable(std::min(sizeof(expected), file_.get_bytes().size()))) {
      throw std::runtime_error(fmt::format("{}: the header cannot be read", path.string()));
    }
    if (file_.get_bytes().size() < sizeof(expected) || get_header().magic != expected.magic) {
      throw std::runtime_error(fmt::format("{} is not a tfb recording", path.string()));
    }
    if (get_header().version != expected.version) {
      throw std::runtime_error(fmt::format("{} has recording version {}: expected {}",
                                           path.string(), get_header().version, expected.version));
    }
    offset_bytes_ = sizeof(expected);
  }

  std::optional<FrameView> read_frame() {
    const ByteView rest = file_.get_bytes().subspan(offset_bytes_);
    if (rest.empty()) return std::nullopt;
    require_bytes(sizeof(FrameHeader));
    const FrameHeader header = file_.get_array<FrameHeader>(offset_bytes_, 1)[0];
    if (header.piece_count > kMaxSenderCount) throw make_error("has a corrupt header");
    const std::uint64_t table_bytes = get_table_bytes(header.piece_count);
    require_bytes(table_bytes);

    auto pieces = read_piece_table(
        header, file_.get_array<PieceEntry>(offset_bytes_ + sizeof(header), header.piece_count),
        rest.subspan(table_bytes));
    if (!pieces) throw make_error("is truncated or has a corrupt piece table");
    std::uint64_t frame_bytes = table_bytes;
    for (const PieceView& piece : *pieces) {
      if (file_.get_offset(piece.payload.data()) != offset_bytes_ + frame_bytes) {
        throw make_error("has a corrupt piece table");
      }
      frame_bytes += get_aligned_size(piece.payload.size());
    }
    require_bytes(frame_bytes);
    if (const PieceView* piece = find_corrupt_piece(*pieces)) {
      throw make_error(fmt::format("has a wrong checksum for sender_id={}", piece->sender_id));
    }
    offset_bytes_ += frame_bytes;
    pieces_ = std::move(*pieces);
    return FrameView{header.run_id, header.frame_id, pieces_};
  }

 private:
  const RecordingHeader& get_header() const { return file_.get_array<RecordingHeader>(0, 1)[0]; }

  // Loads the pages of the next `size_bytes`, whose access would raise SIGBUS after a read error.
  bool is_readable(std::uint64_t size_bytes) const {
    const ByteView bytes = file_.get_bytes().first(offset_bytes_ + size_bytes);
    try {
      MappedFile::prefault_range(bytes.subspan(offset_bytes_ / kPageBytes * kPageBytes));
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }

  void require_bytes(std::uint64_t size_bytes) const {
    if (file_.get_bytes().size() - offset_bytes_ < size_bytes) throw make_error("is truncated");
    if (!is_readable(size_bytes)) throw make_error("cannot be read");
  }

  std::runtime_error make_error(std::string_view problem) const {
    return std::runtime_error(fmt::format("{}: the frame at offset {} {}",
                                          file_.get_path().string(), offset_bytes_, problem));
  }

  MappedFile file_;
  std::uint64_t offset_bytes_ = 0;
  std::vector<PieceView> pieces_;
};

RecordingReader::RecordingReader(const std::filesystem::path& path)
    : implementation_(std::make_unique<Implementation>(path)) {}
RecordingReader::~RecordingReader() = default;
std::optional<FrameView> RecordingReader::read_frame() { return implementation_->read_frame(); }

}  // namespace tfb
