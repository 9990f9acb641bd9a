#include "vhost_user/split_ring.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <set>

#include "tests/unit/vhost_user/fake_guest.h"
#include "vhost_user/block_device.h"

namespace bulkhead::vhost_user {
namespace {

using testing::HasSubstr;

class SplitRingTest : public testing::Test, protected FakeGuest {
 protected:
  std::string get_error(std::uint16_t head = 0) {
    get_value<std::uint16_t>(kAddresses.available + 2) = 0;
    publish_head(head);
    return get_message(create_ring().take_request(true).status());
  }
};

TEST_F(SplitRingTest, InvalidChainIsAnError) {
  EXPECT_THAT(get_error(kQueueSize), HasSubstr("leaves its table"));
  set_descriptor(0, {0, 1, kDescriptorHasNext, kQueueSize});
  EXPECT_THAT(get_error(), HasSubstr("leaves its table"));
  set_descriptor(0, {0, 1, kDescriptorHasNext, 0});
  EXPECT_THAT(get_error(), HasSubstr("loop"));
  set_descriptor(0, {0, 1, kDescriptorHasNext | kDescriptorIsWritable, 1});
  EXPECT_THAT(get_error(), HasSubstr("readable buffer after"));
  set_descriptor(0, {0, 16, kDescriptorIsIndirect});
  EXPECT_THAT(get_error(), HasSubstr("nested"));
  set_descriptor(0, {kDataAddress, 15, kDescriptorIsIndirect});
  EXPECT_THAT(get_error(), HasSubstr("leaves its table"));
  set_descriptor(0, {kMemorySize - 8, 16, kDescriptorIsIndirect});
  EXPECT_THAT(get_error(), HasSubstr("outside"));
}

TEST_F(SplitRingTest, InvalidRingIsAnError) {
  for (const std::uint32_t size : {0, 3, 2048}) {
    EXPECT_FALSE(SplitRing(memory, *in_flight, size, false).locate_rings(kAddresses).ok());
  }
  for (const std::uint64_t address : {std::uint64_t{514}, kMemorySize - 8, ~std::uint64_t{1}}) {
    EXPECT_FALSE(create_ring().locate_rings({.used = address}).ok());
  }
  get_value<std::uint16_t>(kAddresses.available + 2) = kQueueSize + 1;
  EXPECT_THAT(get_message(create_ring().take_request(true).status()), HasSubstr("ahead"));
  get_value<std::uint16_t>(kAddresses.available + 2) = 2;
  SplitRing ring = create_ring();
  EXPECT_TRUE(ring.take_request(true).ok());
  EXPECT_THAT(get_message(ring.take_request(true).status()), HasSubstr("in flight already"));
}

TEST_F(SplitRingTest, InterruptFollowsTheEventIndexAcrossItsWrap) {
  get_used_index() = get_value<std::uint16_t>(kAddresses.available + 2) = 0xfffe;
  get_value<std::uint16_t>(kAddresses.available + 4 + 2 * kQueueSize) = 0xffff;
  SplitRing ring = create_ring(/*has_event_index=*/true);
  for (const bool is_expected : {false, true, false}) {
    publish_head(0);
    ASSERT_TRUE(ring.take_request(true)->has_value());
    ring.answer_request(0, 1);
    EXPECT_EQ(ring.check_interrupt(), is_expected);
  }
  EXPECT_FALSE(ring.take_request(true)->has_value());
  EXPECT_EQ(get_value<std::uint16_t>(kAddresses.used + 4 + 8 * kQueueSize), 1);
}

TEST_F(SplitRingTest, MemoryAfterTheRingIsNotTouchedWithoutTheEventIndex) {
  auto& next_field = get_value<std::uint16_t>(kAddresses.used + 4 + 8 * kQueueSize) = 256;
  SplitRing ring = create_ring();
  publish_head(3);
  ASSERT_TRUE(ring.take_request(true)->has_value());
  EXPECT_EQ(get_value<std::uint16_t>(kAddresses.used) & 1, 0);  // The driver still kicks.
  ring.answer_request(3, 1);
  EXPECT_EQ(next_field, 256);
  EXPECT_EQ(get_value<std::uint16_t>(kAddresses.used), 0);
}

TEST_F(SplitRingTest, UsedIndexBehindTheBaseShowsALostLogOnlyWithANewTable) {
  std::ignore = create_ring();
  EXPECT_FALSE(SplitRing::detect_lost_log(memory, *in_flight, kAddresses, /*base=*/5));
  *in_flight = {};
  EXPECT_FALSE(SplitRing::detect_lost_log(memory, *in_flight, kAddresses, /*base=*/0));
  EXPECT_TRUE(SplitRing::detect_lost_log(memory, *in_flight, kAddresses, /*base=*/5));
  create_ring().mark_stopped();
  EXPECT_TRUE(SplitRing::detect_lost_log(memory, *in_flight, kAddresses, /*base=*/0));
}

TEST_F(SplitRingTest, RequestMayDivideItsBytesAmongBuffersInAnyWay) {
  get_value<virtio_blk_outhdr>(kDataAddress) = {.type = VIRTIO_BLK_T_OUT, .sector = 3};
  get_bytes()[kDataAddress + kRequestHeaderSize + 511] = 7;
  set_descriptor(0, {kDataAddress, 5, kDescriptorHasNext, 1});
  set_descriptor(1, {4 * kKiB, 3 * sizeof(Descriptor), kDescriptorIsIndirect});
  set_descriptor(0, {kDataAddress + 5, 523, kDescriptorHasNext, 2}, 4 * kKiB);
  set_descriptor(2, {0, 0, kDescriptorHasNext, 1}, 4 * kKiB);
  set_descriptor(1, {2 * kKiB, 1, kDescriptorIsWritable}, 4 * kKiB);
  publish_head(0);
  const DescriptorChain chain = create_ring().take_request(true)->value();
  const auto command = std::get<VolumeCommand>(parse_block_request(memory, chain, ""));
  EXPECT_EQ(command.range, (ByteRange{3 * 512, 512}));
  std::uint8_t byte = 0;
  EXPECT_TRUE(chain.readable.read_bytes(memory, kRequestHeaderSize + 511, view_as_bytes(byte)));
  EXPECT_EQ(byte, 7);
  EXPECT_FALSE(chain.readable.read_bytes(memory, kRequestHeaderSize + 512, view_as_bytes(byte)));
}

// A crash within an answer is modeled by undoing the answer's last stores. After some other
// crashes, the guest has migrated without its in-flight table.
RC_GTEST_PROP(SplitRingProperty, EachRequestIsAnsweredOnceThroughCrashes,
              (std::uint16_t first_index, const std::vector<std::uint8_t>& steps)) {
  FakeGuest guest;
  guest.get_used_index() = first_index;
  guest.get_value<std::uint16_t>(FakeGuest::kAddresses.available + 2) = first_index;
  std::optional<SplitRing> ring = guest.create_ring();
  std::set<std::uint16_t> unanswered;
  std::set<std::uint16_t> taken;
  for (const std::uint8_t step : steps) {
    const std::uint16_t head = step % FakeGuest::kQueueSize;
    if (unanswered.insert(head).second) {
      guest.publish_head(head);
      continue;
    }
    while (const auto chain = ring->take_request(true).value()) {
      RC_ASSERT(taken.insert(chain->head).second);
    }
    RC_ASSERT(taken == unanswered);
    const std::uint16_t used_index = guest.get_used_index();
    ring->answer_request(head, 1);
    RC_ASSERT(guest.get_used_head(used_index) == head);
    const int undone_count = step / FakeGuest::kQueueSize % 8;
    if (undone_count < 4) {
      if (undone_count >= 1) guest.in_flight->used_index = used_index;
      if (undone_count >= 2) guest.in_flight->entries[head].is_in_flight = 1;
      if (undone_count >= 3) guest.get_used_index() = used_index;
    }
    if (guest.get_used_index() != used_index) unanswered.erase(head);
    taken = unanswered;
    if (undone_count > 4) continue;
    if (undone_count == 4) *guest.in_flight = {};
    ring.emplace(guest.create_ring());
    taken.clear();
  }
}

// Returns the requests that a new ring on a copy of `guest` has answered or takes.
std::multiset<std::uint16_t> list_recovered_heads(FakeGuest& guest, const InFlightTable& table,
                                                  bool has_event_index) {
  FakeGuest copy;
  std::ranges::copy(guest.get_bytes(), copy.get_bytes().begin());
  *copy.in_flight = table;
  std::multiset<std::uint16_t> heads;
  for (std::uint16_t index = 0; index < copy.get_used_index(); ++index) {
    heads.insert(copy.get_used_head(index));
  }
  SplitRing ring = copy.create_ring(has_event_index);
  while (const auto chain = ring.take_request(true).value()) heads.insert(chain->head);
  return heads;
}

class SplitRingCrashTest : public testing::TestWithParam<bool>, protected FakeGuest {};
INSTANTIATE_TEST_SUITE_P(EventIndex, SplitRingCrashTest, testing::Bool());

TEST_P(SplitRingCrashTest, CrashAtAnyInstructionLosesAndRepeatsNoRequestAlsoWithoutTheTable) {
  const bool has_event_index = GetParam();
  const auto mapping =
      memory.map_file(*create_memory_file(sizeof(InFlightTable)), {sizeof(InFlightTable)}).value();
  auto& table = *reinterpret_cast<InFlightTable*>(mapping->get_bytes().data());
  const std::multiset<std::uint16_t> heads{2, 4, 5, 7};
  for (const std::uint16_t head : heads) publish_head(head);
  SplitRing ring(memory, table, kQueueSize, has_event_index);
  ASSERT_TRUE(ring.locate_rings(kAddresses).ok());
  const pid_t child = ::fork();
  if (child == 0) {
    if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) ::_exit(1);
    ::raise(SIGSTOP);
    for (int count = 0; count < 3; ++count) std::ignore = ring.take_request(true);
    ring.answer_request(5, 1);
    std::ignore = ring.take_request(true);
    for (const std::uint16_t head : {7, 4, 2}) ring.answer_request(head, 1);
    ::_exit(0);
  }
  int status = 0;
  std::string checked_state;
  while (::waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
    std::string state(get_bytes().begin(), get_bytes().begin() + kDataAddress);
    state.append(mapping->get_bytes().begin(), mapping->get_bytes().begin() + kDataAddress);
    if (std::exchange(checked_state, state) != state) {
      EXPECT_EQ(list_recovered_heads(*this, table, has_event_index), heads);
      EXPECT_EQ(list_recovered_heads(*this, {}, has_event_index), heads);
    }
    ::ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr);
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) == 1) GTEST_SKIP() << "ptrace is not permitted";
  EXPECT_EQ(get_used_index(), heads.size());
}

}  // namespace
}  // namespace bulkhead::vhost_user
