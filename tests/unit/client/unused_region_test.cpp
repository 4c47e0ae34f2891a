// The space of a replaced pieces.buffer that a readout's forked child still has open.
#include <sys/mman.h>

#include "piece_fixture.h"
#include "shm/piece_layout.h"

namespace tfb {
namespace {

struct UnusedRegionTest : PieceBufferTest {
  UnusedRegionTest() { producer->get_region()[0] = 1; }

  void resize_buffer() {
    options.region_bytes *= 2;
    store.emplace(options);
  }

  bool is_region_freed() const { return PieceLayout(inherited_file).region[0] == 0; }

  const MappedFile inherited_file{buffer_path, O_RDONLY, PROT_READ};
};

TEST_F(UnusedRegionTest, SenderFreesItIfTheProducerIsClosed) {
  store.reset();
  producer.reset();
  EXPECT_FALSE(is_region_freed());
  resize_buffer();
  EXPECT_TRUE(is_region_freed());
}

TEST_F(UnusedRegionTest, ProducerFreesItIfItClosesAfterTheResize) {
  resize_buffer();
  EXPECT_FALSE(is_region_freed());
  producer.reset();
  EXPECT_TRUE(is_region_freed());
}

TEST_F(UnusedRegionTest, RunningSenderKeepsItsDeletedFile) {
  remove(buffer_path);
  producer.reset();
  EXPECT_FALSE(is_region_freed());
}

TEST_F(UnusedRegionTest, DeletedFileWithAPieceIsKept) {
  publish_text(0, "queued");
  store.reset();
  remove(buffer_path);
  producer.reset();
  EXPECT_FALSE(is_region_freed());
}

}  // namespace
}  // namespace tfb
