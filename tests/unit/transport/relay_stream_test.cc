#include "transport/relay_stream.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "sim/process.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class UnlimitedScheduler final : public RelayScheduler {
 public:
  explicit UnlimitedScheduler(Runtime& runtime) : runtime_(runtime) {}

  void request_turn(Turn turn) override {
    runtime_.schedule({}, [this, turn = std::move(turn)]() mutable { turn(piece_size); });
  }
  void begin_piece(std::size_t size) override { charged_bytes += size; }
  void end_piece(std::size_t size) override { ended_bytes += size; }
  void abandon_piece(std::size_t size) override { abandoned_bytes += size; }
  [[nodiscard]] std::uint64_t get_window_size() const override { return RelayStream::kWindowSize; }

  std::size_t piece_size = 10'000;
  std::size_t charged_bytes = 0;
  std::size_t ended_bytes = 0;
  std::size_t abandoned_bytes = 0;

 private:
  Runtime& runtime_;
};

// Two streams with real TLS, and a client between them that the test controls.
class StreamPair {
 public:
  struct End {
    std::unique_ptr<RelayStream> stream;
    std::deque<std::pair<pb::Relay, Buffer>> output;
    std::vector<std::string> payloads;
    Status status;
  };

  StreamPair(std::shared_ptr<TlsContext> initiator_tls, std::shared_ptr<TlsContext> acceptor_tls) {
    open_end(initiator, std::move(initiator_tls));
    open_end(acceptor, std::move(acceptor_tls));
  }

  void send_payload(const std::string& payload) {
    initiator.stream->send(pb::Ping(), Buffer::copy_from(payload));
    world.run_for(1ms);
  }

  void forward_messages() {
    do {
      forward_output(initiator, acceptor);
      forward_output(acceptor, initiator);
      world.run_for(1ms);
    } while (!initiator.output.empty() || !acceptor.output.empty());
  }

  sim::World world;
  sim::Process process{world, {Role::kServer, "a", "server"}};
  UnlimitedScheduler scheduler{process};
  End initiator;
  End acceptor;
  std::string forwarded_bytes;

 private:
  void open_end(End& end, std::shared_ptr<TlsContext> tls) {
    end.stream = std::make_unique<RelayStream>(
        process, scheduler, create_tls_cipher_factory(std::move(tls)),
        RelayStream::Options{.is_initiator = &end == &initiator,
                             .address = "acceptor:1",
                             .send_to_client =
                                 [&end](pb::Relay message, Buffer payload) {
                                   end.output.emplace_back(std::move(message), std::move(payload));
                                 },
                             .on_ended = [](bool) {}});
    end.stream->set_handlers({.on_frame =
                                  [&end](const Frame& frame) {
                                    end.payloads.emplace_back(frame.payload.as_string_view());
                                  },
                              .on_closed = [&end](const Status& status) { end.status = status; }});
  }

  void forward_output(End& source, End& destination) {
    for (auto& [message, payload] : std::exchange(source.output, {})) {
      forwarded_bytes += payload.as_string_view();
      if (destination.status.ok()) destination.stream->handle_message(message, payload);
    }
  }
};

class RelayStreamTest : public testing::Test, public TestPki {
 protected:
  std::shared_ptr<TlsContext> primary_ = create_context({Role::kServer, "a", "a-1"});
  std::shared_ptr<TlsContext> mirror_ = create_context({Role::kServer, "a", "a-2"});
};

TEST_F(RelayStreamTest, DeliversFramesOfAnySizeInPiecesOfAnySize) {
  EXPECT_TRUE(rc::check([this] {
    StreamPair pair(primary_, mirror_);
    pair.scheduler.piece_size = *rc::gen::inRange<std::size_t>(100, 40'000);
    std::vector<std::string> payloads;
    for (char value = 'a'; value < 'e'; ++value) {
      pair.send_payload(payloads.emplace_back(*rc::gen::inRange<std::size_t>(0, 70'000), value));
    }
    pair.forward_messages();
    RC_ASSERT(pair.acceptor.payloads == payloads);
    RC_ASSERT(pair.scheduler.charged_bytes == pair.forwarded_bytes.size());
    RC_ASSERT(pair.forwarded_bytes.find(std::string(16, 'a')) == std::string::npos);
  }));
}

TEST_F(RelayStreamTest, AlteredDroppedRepeatedOrReorderedPieceClosesTheStream) {
  using Output = decltype(StreamPair::End::output);
  const std::array<void (*)(Output&), 4> faults{
      [](Output& output) { output[0].second.data()[20] ^= 1U; },
      [](Output& output) { output.pop_front(); },
      [](Output& output) { output.insert(output.begin() + 1, output[0]); },
      [](Output& output) { std::swap(output[0], output[1]); }};
  for (const auto& inject_fault : faults) {
    StreamPair pair(primary_, mirror_);
    pair.forward_messages();
    for (const char* payload : {"first", "second", "third"}) pair.send_payload(payload);
    inject_fault(pair.initiator.output);
    pair.forward_messages();
    EXPECT_TRUE(absl::IsUnauthenticated(pair.acceptor.status));
    EXPECT_TRUE(pair.acceptor.payloads.empty() ||
                pair.acceptor.payloads == std::vector<std::string>{"first"});
  }
}

TEST_F(RelayStreamTest, OnlyServerOfTheZoneIsAcceptedAtEitherEnd) {
  for (const Identity& identity : {Identity{Role::kAgent, "", "agent-1"},
                                   {Role::kServer, "b", "b-1"},
                                   {Role::kController, "a", "a-control"}}) {
    StreamPair as_acceptor(primary_, create_context(identity));
    StreamPair as_initiator(create_context(identity), mirror_);
    for (StreamPair* pair : {&as_acceptor, &as_initiator}) {
      pair->send_payload("data");
      pair->forward_messages();
      EXPECT_TRUE(pair->acceptor.payloads.empty());
      EXPECT_FALSE(pair->initiator.status.ok() && pair->acceptor.status.ok());
    }
  }
}

TEST_F(RelayStreamTest, SecondStreamResumesTheSession) {
  std::array<std::size_t, 2> handshake_sizes{};
  for (std::size_t& size : handshake_sizes) {
    StreamPair pair(primary_, mirror_);
    pair.forward_messages();
    size = pair.forwarded_bytes.size();
  }
  EXPECT_LT(handshake_sizes[1], handshake_sizes[0] / 2);
}

TEST_F(RelayStreamTest, PausedReceiverHoldsTheSenderToOneWindow) {
  StreamPair pair(primary_, mirror_);
  pair.forward_messages();
  pair.acceptor.stream->pause_reading();
  for (int count = 0; count < 8; ++count) pair.send_payload(std::string(kMiB, 'w'));
  pair.forwarded_bytes.clear();
  pair.forward_messages();
  EXPECT_LE(pair.forwarded_bytes.size(), RelayStream::kWindowSize);
  EXPECT_TRUE(pair.acceptor.payloads.empty());
  pair.acceptor.stream->resume_reading();
  pair.forward_messages();
  EXPECT_EQ(pair.acceptor.payloads.size(), 8);
}

TEST_F(RelayStreamTest, PieceEndsWhenItIsAcknowledgedAndIsAbandonedWithItsStream) {
  StreamPair pair(primary_, mirror_);
  pair.forward_messages();
  pair.world.run_for(20ms);
  pair.forward_messages();
  EXPECT_EQ(pair.scheduler.ended_bytes, pair.scheduler.charged_bytes);
  pair.send_payload("data");
  pair.world.run_for(1s);
  EXPECT_LT(pair.scheduler.ended_bytes, pair.scheduler.charged_bytes);
  pair.initiator.stream.reset();
  EXPECT_GT(pair.scheduler.abandoned_bytes, 0);
  EXPECT_EQ(pair.scheduler.ended_bytes + pair.scheduler.abandoned_bytes,
            pair.scheduler.charged_bytes);
}

TEST_F(RelayStreamTest, DataBeyondTheWindowClosesTheStream) {
  StreamPair pair(primary_, mirror_);
  pair.acceptor.stream->pause_reading();
  pb::Relay message;
  message.set_data(true);
  for (int count = 0; count < 3; ++count) {
    pair.acceptor.stream->handle_message(message, Buffer::allocate_zeroed(kMiB));
  }
  EXPECT_TRUE(absl::IsResourceExhausted(pair.acceptor.status));
}

}  // namespace
}  // namespace bulkhead
