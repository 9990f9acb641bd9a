#include <gtest/gtest.h>

#include "tests/unit/client/block_client_fixture.h"

namespace bulkhead {
namespace {

TEST_F(BlockClientTest, ConcurrentUnalignedWritesApplyInOrderThroughConnectionResets) {
  std::mt19937_64 random(1);
  std::vector<std::uint8_t> expected(kVolumeSize);
  for (int index = 0; index < 2000; ++index) {
    const std::uint64_t length = random() % (index % 100 == 0 ? 3 * kMiB : 3 * kBlockSize);
    const std::uint64_t offset = random() % (16 * kBlockSize);
    const auto value = static_cast<std::uint8_t>(index % 7 == 0 ? 0 : random());
    std::fill_n(expected.data() + offset, length, value);
    if (value == 0) {
      volume_->write_zeros({offset, length}, record_write());
    } else {
      start_write(offset, length, value);
    }
    world_.run_for(std::chrono::microseconds(random() % 300));
    if (index % 150 == 0) world_.get_fabric().reset_connections("first");
  }
  ASSERT_TRUE(wait_for_writes(60s));
  EXPECT_TRUE(write_status_.ok());
  const Result<Buffer> data = read({1, kVolumeSize - 2});
  ASSERT_TRUE(data.ok());
  EXPECT_TRUE(std::ranges::equal(data->as_span(), std::span(expected).subspan(1, kVolumeSize - 2)));
}

TEST_F(BlockClientTest, HandBackFailsOnlyTheWritesThatPrecedeIt) {
  open_session();
  first_.holds_writes = true;
  Status earlier_status;
  volume_->write(0, make_data(kBlockSize, 2),
                 [&](const Status& status) { earlier_status = status; });
  world_.run_for(10ms);

  // No server has told the client of the handover or the hand-back.
  first_.config.set_version(3);
  first_.config.set_attachment_number(3);
  located_ = first_.config;
  first_.holds_writes = false;
  volume_->refresh_attachment(first_.config);
  start_write(kBlockSize, kBlockSize, 3);
  ASSERT_TRUE(wait_for_writes(1s));
  EXPECT_TRUE(write_status_.ok()) << write_status_;
  EXPECT_TRUE(absl::IsAborted(earlier_status)) << earlier_status;
  EXPECT_EQ(content_[0], 1);
  EXPECT_EQ(content_[kBlockSize], 3);
}

TEST_F(BlockClientTest, HeldWriteOfAnExitedClientIsDetectedBeforeTheWriteAccessArrives) {
  // The source hears of a hand-back, or the destination is granted the number that it knows.
  for (const std::uint64_t granted_number : {3, 2}) {
    VolumeAttachment attachment{"a", {"controller:1"}, first_.config};
    attachment.config.set_volume_id(2);
    attachment.config.set_attachment_number(2);
    attachment.config.mutable_attachment()->set_is_read_only(true);
    located_ = absl::UnavailableError("no leader");
    bool has_exited = false;
    volume_ = nullptr;
    volume_ = client_.open_volume(attachment, {.on_barrier_check = [&] {
                                    if (std::exchange(has_exited, false))
                                      volume_->settle_requests([] {});
                                  }});
    write_status_ = {};
    start_write(0);
    world_.run_for(10ms);

    has_exited = true;
    located_ = first_.config;
    located_->set_attachment_number(granted_number);
    if (granted_number == 3) volume_->refresh_attachment(*located_);
    ASSERT_TRUE(wait_for_writes(10s));
    EXPECT_TRUE(absl::IsAborted(write_status_)) << write_status_;
    EXPECT_EQ(content_[0], 0);
    volume_ = nullptr;
  }
}

TEST_F(BlockClientTest, HandoverFailsEveryPieceOfAWriteThatSpansSegments) {
  first_.config = add_layout(first_.config, 4 * kMaxSegmentCount, 2);
  first_.config.mutable_limits()->set_iops(1);
  located_ = second_.config = first_.config;
  volume_ = client_.open_volume({"a", {"controller:1"}, first_.config});
  start_write(kBlockSize);
  ASSERT_TRUE(wait_for_writes(10s));
  first_.holds_writes = true;
  const auto count_writes = [this] {
    return std::ranges::count_if(first_.received, [](const pb::ClientMessage& message) {
      return message.io().kind() == pb::IoRequest::WRITE;
    });
  };
  start_write(kMiB - kBlockSize, 2 * kBlockSize);
  ASSERT_TRUE(world_.run_until([&] { return count_writes() > 1; }));
  ASSERT_EQ(count_writes(), 2);  // The other piece waits for the limit.

  first_.config.set_version(3);
  first_.config.set_attachment_number(3);
  located_ = first_.config;
  first_.holds_writes = false;
  volume_->refresh_attachment(first_.config);
  ASSERT_TRUE(wait_for_writes(10s));
  EXPECT_TRUE(absl::IsAborted(write_status_)) << write_status_;
  EXPECT_EQ(count_writes(), 2);
  start_write(kMiB - kBlockSize, 2 * kBlockSize);
  EXPECT_TRUE(wait_for_writes(10s));
  EXPECT_EQ(count_writes(), 4);
}

TEST_F(BlockClientTest, HandBackIsReportedWithoutAServerOrAController) {
  VolumeAttachment attachment{"a", {"controller:1"}, first_.config};
  attachment.config.set_volume_id(2);
  pb::VolumeConfig reported_config;
  const auto volume = client_.open_volume(
      attachment,
      {.on_config_changed = [&](const pb::VolumeConfig& config) { reported_config = config; }});
  attachment.config.set_attachment_number(3);
  volume->refresh_attachment(attachment.config);
  EXPECT_EQ(reported_config.attachment_number(), 3);
  // A restarted client must still get the write access from the controller.
  EXPECT_TRUE(reported_config.attachment().is_read_only());
}

TEST_F(BlockClientTest, IdleVolumeCausesNoEvent) {
  world_.run_for(10s);
  EXPECT_EQ(world_.get_fabric().get_connect_count(), 0);
  open_session();
  world_.run_for(1s);
  const std::uint64_t event_count = world_.get_event_count();
  world_.run_for(60s);
  EXPECT_EQ(world_.get_event_count(), event_count);
}

TEST_F(BlockClientTest, RefusesRangesPastTheEnd) {
  EXPECT_TRUE(absl::IsOutOfRange(read({kVolumeSize - 1, 2}).status()));
  EXPECT_TRUE(absl::IsOutOfRange(read({UINT64_MAX, 2}).status()));
  EXPECT_TRUE(read({kVolumeSize, 0}).ok());
  EXPECT_TRUE(first_.received.empty());
}

TEST_F(BlockClientTest, ClipsBlockStatusToTheRequestedBytes) {
  content_[0] = content_[2 * kBlockSize] = 1;
  std::optional<Result<BlockStatus>> status;
  volume_->get_block_status({100, 2 * kBlockSize},
                            [&](Result<BlockStatus> result) { status = result; });
  ASSERT_TRUE(world_.run_until([&] { return status.has_value(); }));
  EXPECT_EQ((*status)->described_length, 2 * kBlockSize);
  EXPECT_EQ((*status)->data_ranges,
            (std::vector<ByteRange>{{100, kBlockSize - 100}, {2 * kBlockSize, 100}}));
}

TEST_F(BlockClientTest, WatchesTheMirrorAndAsksItOnceToTakeOverFromSilentPrimary) {
  open_session();
  first_.process.pause();
  start_write(0);
  world_.run_for(250ms);
  ASSERT_EQ(second_.get_watch_count(), 1);
  world_.run_for(400ms);
  ASSERT_EQ(second_.get_count(Body::kWatch), 1);
  world_.run_for(500ms);
  ASSERT_EQ(second_.get_count(Body::kWatch), 2);
  EXPECT_EQ(
      std::ranges::count_if(second_.received,
                            [](const Body& body) { return body.watch().requests_takeover(); }),
      1);
  world_.run_for(10s);
  ASSERT_EQ(second_.get_count(Body::kWatch), 2);
  const pb::Watch& watch = std::ranges::find_if(second_.received, &Body::has_watch)->watch();
  EXPECT_TRUE(watch.has_waiting_writer());
  EXPECT_EQ(watch.open().acknowledged_sequence(), 1);

  second_.set_config(make_config(Epoch(2), second_, first_));
  EXPECT_TRUE(wait_for_writes(2ms));
  EXPECT_TRUE(write_status_.ok());
}

TEST_F(BlockClientTest, AsksANewMirrorToTakeOverAlthoughTheLastTakeoverWasUndone) {
  open_session();
  first_.process.pause();
  start_write(0);
  world_.run_for(5s);
  // The mirror has taken over, and the silent member has then replaced it and is primary again.
  located_ = make_config(Epoch(2), second_, first_);
  second_.process.pause();
  world_.run_for(5s);
  third_.config = *(located_ = make_config(Epoch(3), first_, third_));
  world_.run_for(10s);
  EXPECT_TRUE(std::ranges::any_of(
      third_.received, [](const Body& body) { return body.watch().requests_takeover(); }));
}

TEST_F(BlockClientTest, ShortSilenceKeepsTheSessionAndReleasesTheWatch) {
  open_session();
  first_.process.pause();
  start_write(0);
  world_.run_for(500ms);
  first_.process.resume();
  EXPECT_TRUE(wait_for_writes(1ms));
  world_.run_for(1s);
  EXPECT_EQ(first_.get_count(Body::kOpen), 1);
  EXPECT_EQ(second_.get_count(Body::kWatch), 1);
  EXPECT_EQ(second_.get_watch_count(), 0);
}

TEST_F(BlockClientTest, NoticesAHealedLinkWithinASecond) {
  for (int attempt = 0; attempt < 20; ++attempt) {
    world_.get_fabric().set_isolated("first", true);
    start_write(0);
    world_.run_for(5s + attempt * 370ms);
    world_.get_fabric().heal();
    ASSERT_TRUE(wait_for_writes(1s));
  }
}

TEST_F(BlockClientTest, WatchesARefusingPrimaryInsteadOfPolling) {
  first_.can_serve = false;
  start_write(0);
  world_.run_for(30s);
  EXPECT_EQ(first_.get_count(Body::kOpen), 1);
  EXPECT_EQ(first_.get_count(Body::kWatch), 1);
  EXPECT_EQ(second_.get_count(Body::kWatch), 1);
  first_.can_serve = true;
  first_.set_config(first_.config);
  EXPECT_TRUE(wait_for_writes(2ms));
}

TEST_F(BlockClientTest, LeavesADeposedPrimaryThatStillAnswersPings) {
  open_session();
  first_.holds_writes = true;
  second_.config = make_config(Epoch(2), second_, first_);
  start_write(0);
  EXPECT_TRUE(wait_for_writes(1s));
}

TEST_F(BlockClientTest, HeldWritesDoNotBlockReads) {
  first_.holds_writes = true;
  for (std::uint64_t index = 1; index < 2000; ++index) start_write(index * kBlockSize);
  EXPECT_TRUE(read({0, kBlockSize}).ok());
  EXPECT_EQ(pending_count_, 1999);
  first_.release_writes();
  EXPECT_TRUE(wait_for_writes(1s));
}

TEST_F(BlockClientTest, ReadAfterTheBarrierWaitsOnlyForWritesToItsBlocks) {
  first_.holds_writes = true;
  start_write(0, kBlockSize, 1);
  world_.run_for(10ms);
  start_write(0, 2 * kBlockSize, 2);
  EXPECT_EQ(read({0, 1})->data()[0], 0) << "the writes' caller is still waiting";
  bool is_settled = false;
  volume_->settle_requests([&] { is_settled = true; });
  std::optional<Result<Buffer>> overlapping;
  volume_->read({0, 1}, [&](Result<Buffer> data) { overlapping = std::move(data); });
  EXPECT_TRUE(read({2 * kBlockSize, 1}).ok());
  world_.run_for(10s);
  EXPECT_FALSE(overlapping.has_value() || is_settled);
  first_.release_writes();
  ASSERT_TRUE(world_.run_until([&] { return overlapping.has_value() && is_settled; }, 1s));
  EXPECT_EQ((*overlapping)->data()[0], 2);
}

TEST_F(BlockClientTest, OpenIsSettledOnlyWithoutAnUnansweredWrite) {
  const auto get_last_open = [this] {
    return std::find_if(first_.received.rbegin(), first_.received.rend(),
                        std::mem_fn(&Body::has_open))
        ->open();
  };
  first_.holds_writes = true;
  start_write(0);
  world_.run_for(10ms);
  const pb::Open first_open = get_last_open();
  EXPECT_TRUE(first_open.is_settled());
  world_.get_fabric().reset_connections("first");
  world_.run_for(1s);
  EXPECT_FALSE(get_last_open().is_settled());
  first_.release_writes();
  bool is_settled = false;
  volume_->settle_requests([&] { is_settled = true; });
  ASSERT_TRUE(world_.run_until([&] { return is_settled; }, 1s));
  EXPECT_TRUE(get_last_open().is_settled());
  EXPECT_EQ(get_last_open().writer_id(), first_open.writer_id());
}

TEST_F(BlockClientTest, EndOfTheAttachmentPassesTheBarrier) {
  first_.config.set_attachment_number(2);
  start_write(0);
  bool is_settled = false;
  volume_->settle_requests([&] { is_settled = true; });
  EXPECT_TRUE(absl::IsPermissionDenied(read({0, 1}).status()));
  EXPECT_TRUE(is_settled);
}

TEST_F(BlockClientTest, LearnsTheControllersAddressesFromAFormerMember) {
  VolumeAttachment attachment{"a", {"removed:1"}, make_config(Epoch(1), first_, second_)};
  attachment.config.set_volume_id(1);
  std::vector<std::string> stored;
  volume_ = client_.open_volume(
      attachment, {.on_controllers_changed = [&](const auto& addresses) { stored = addresses; }});
  located_ = third_.config = make_config(Epoch(5), third_, second_);
  first_.config.Clear();
  first_.controllers = {"controller:1"};
  second_.process.crash();
  EXPECT_TRUE(read({0, 1}).ok());
  EXPECT_EQ(stored, (std::vector<std::string>{"controller:1", "removed:1"}));
}

TEST_F(BlockClientTest, AsksTheControllerWhenBothMembersHaveMoved) {
  first_.process.crash();
  second_.config.Clear();
  located_ = third_.config = make_config(Epoch(5), third_, second_);
  start_write(0);
  EXPECT_TRUE(wait_for_writes(1s));
  EXPECT_EQ(locate_count_, 1);
}

TEST_F(BlockClientTest, FollowsThePrimaryToANewAddressInTheSameVersion) {
  first_.process.crash();
  third_.member.set_node_id(first_.member.node_id());
  located_ = third_.config = make_config(Epoch(1), third_, second_);
  start_write(0);
  EXPECT_TRUE(wait_for_writes(5s));
}

TEST_F(BlockClientTest, FindsThePrimaryAtANewAddressAsQuicklyAfterALongOutage) {
  first_.process.crash();
  located_ = first_.config;
  start_write(0);
  world_.run_for(20s);
  third_.member.set_node_id(first_.member.node_id());
  located_ = third_.config = make_config(Epoch(1), third_, second_);
  EXPECT_TRUE(wait_for_writes(4s));
}

TEST_F(BlockClientTest, LoadOnTheZoneDoesNotGrowWithTheCountOfStalledVolumes) {
  spdlog::set_level(spdlog::level::err);
  first_.process.crash();
  second_.process.crash();
  std::vector<std::unique_ptr<AttachedVolume>> volumes;
  for (VolumeId id = VolumeId(2); id < 2000; ++id) {
    volumes.push_back(open_volume(id));
    volumes.back()->write(0, make_data(kBlockSize, 1), record_write());
  }
  world_.run_for(10s);
  EXPECT_GT(locate_count_, 0);
  EXPECT_LT(locate_count_, 300);
  EXPECT_LT(world_.get_fabric().get_connect_count(), 300);
}

TEST_F(BlockClientTest, StalledVolumesDoNotDelayTheFirstWriteToANewSegment) {
  const auto stalled_volumes = stall_volumes(500);
  constexpr std::uint64_t kVolumeId = 4 * kMaxSegmentCount;
  third_.config = add_layout(make_config(Epoch(1), third_, second_), kVolumeId, 2);
  located_pairs_[kVolumeId + 1] = third_.config;
  for (const auto& volume : stalled_volumes) volume->restore_idle_session();
  volume_ = client_.open_volume({"a", {"controller:1"}, third_.config, {third_.config}});
  world_.run_for(10ms);
  start_write(kMiB);
  EXPECT_TRUE(wait_for_writes(1s));
}

TEST_F(BlockClientTest, StalledVolumesDoNotStarveBackgroundOrRoutineQueries) {
  const auto stalled_volumes = stall_volumes(500);
  constexpr VolumeId kVolumeId(1000);
  third_.config = make_config(Epoch(1), third_, second_);
  third_.config.set_volume_id(kVolumeId);
  volume_ = open_volume(kVolumeId);
  located_pairs_[kVolumeId] = make_config(Epoch(2), first_, second_);
  located_pairs_[kVolumeId].set_is_deleted(true);
  volume_->restore_idle_session();
  EXPECT_TRUE(world_.run_until([&] { return ended_count_ == 1; }, 1s));

  volume_ = nullptr;
  located_pairs_[kVolumeId] = make_config(Epoch(2), third_, second_);
  bool is_located = false;
  volume_ = client_.open_volume(
      {"a", {"controller:1"}, third_.config, {}, /*snapshot_id=*/1},
      {.on_config_changed = [&](const pb::VolumeConfig&) { is_located = true; }});
  for (int count = 0; count < 8; ++count) volume_->restore_idle_session();
  EXPECT_TRUE(world_.run_until([&] { return is_located; }, 1s));
}

TEST_F(BlockClientTest, QueriesOfManySegmentsTakeOneTurnForTheirVolume) {
  const auto segmented_volume = client_.open_volume(
      {"a", {"controller:1"}, add_layout(first_.config, 4 * kMaxSegmentCount, kMaxSegmentCount)});
  world_.run_for(10s);
  volume_->restore_idle_session();
  located_ = pb::VolumeConfig();
  located_pairs_[1] = make_config(Epoch(2), first_, second_);
  located_pairs_[1].set_is_deleted(true);
  EXPECT_TRUE(world_.run_until([&] { return ended_count_ == 1; }, 1s));
}

TEST_F(BlockClientTest, LearnsAGrownSize) {
  first_.config.set_version(2);
  first_.config.set_size_bytes(2 * kVolumeSize);
  open_session();
  EXPECT_EQ(volume_->get_size(), 2 * kVolumeSize);
  EXPECT_TRUE(read({kVolumeSize, kBlockSize}).ok());
}

TEST_F(BlockClientTest, ResumedWriteBeyondTheStoredSizeWaitsForItsAcknowledgement) {
  first_.config.set_version(2);
  first_.config.set_size_bytes(2 * kVolumeSize);
  open_session();
  first_.holds_writes = true;
  const ByteRange range{kVolumeSize, kBlockSize};
  volume_->write_zeros(range, [](const Status&) {});
  PayloadWriter payloads;
  pb::SavedVolume saved;
  volume_->suspend(payloads, [&](pb::SavedVolume result) { saved = std::move(result); });
  world_.run_for(10ms);

  volume_ = open_volume(VolumeId(1));
  volume_->resume(saved, PayloadReader());
  volume_->wait_for_writes(range, record_write());
  EXPECT_FALSE(wait_for_writes(1s));
  first_.release_writes();
  EXPECT_TRUE(wait_for_writes(1s));
  EXPECT_TRUE(write_status_.ok()) << write_status_;
}

TEST_F(BlockClientTest, WaitForAWriteThatWasNotSavedFails) {
  volume_->resume({}, PayloadReader());
  volume_->wait_for_writes({0, kBlockSize}, record_write());
  ASSERT_TRUE(wait_for_writes(1s));
  EXPECT_TRUE(absl::IsAborted(write_status_)) << write_status_;
}

TEST(PieceJoinerTest, FailureOfAPieceReplacesTheCancellationOfAnother) {
  Status result;
  PieceJoiner joiner([&](const Status& status) { result = status; });
  joiner.add_piece();
  joiner.add_piece();
  joiner.complete_piece(absl::CancelledError("suspended"));
  joiner.complete_piece(absl::AbortedError("withdrawn"));
  EXPECT_TRUE(absl::IsAborted(result)) << result;
}

TEST_F(BlockClientTest, RefreshDoesNotTrustAPrimaryThatKnowsOnlyOfAPendingResize) {
  first_.config.set_version(2);
  first_.config.add_operations()->mutable_resize()->set_size_bytes(2 * kVolumeSize);
  volume_->refresh_config(record_write());
  EXPECT_FALSE(wait_for_writes(10s));
  located_ = make_config(Epoch(3), first_, second_);
  located_->set_size_bytes(2 * kVolumeSize);
  ASSERT_TRUE(wait_for_writes(10s));
  EXPECT_EQ(volume_->get_size(), 2 * kVolumeSize);
}

TEST_F(BlockClientTest, RefusalOfTheWriteAccessFromBeforeAHandBackDelaysNoWrite) {
  open_session();
  located_ = first_.config;
  located_->set_attachment_number(2);
  located_->mutable_attachment()->set_is_read_only(true);
  first_.config.set_version(3);
  first_.config.set_attachment_number(3);
  volume_->refresh_attachment(first_.config);
  start_write(0);
  ASSERT_TRUE(world_.run_until([&] { return locate_count_ > 0; }));
  located_ = first_.config;
  EXPECT_TRUE(wait_for_writes(1s));
}

TEST_F(BlockClientTest, IdleVolumeThatHasSentNoRequestFollowsItsMoves) {
  located_ = third_.config = make_config(Epoch(3), third_, second_);
  volume_->restore_idle_session();
  world_.run_for(1s);
  EXPECT_EQ(third_.get_count(Body::kOpen), 1);
}

TEST_F(BlockClientTest, IdleVolumeThatHasOnlyReadLeavesASilentPrimary) {
  ASSERT_TRUE(read({0, kBlockSize}).ok());
  world_.get_fabric().set_isolated("first", true);
  located_ = second_.config = make_config(Epoch(2), second_, third_);
  for (int count = 0; count < 2; ++count) {
    world_.run_for(4s);
    volume_->restore_idle_session();
  }
  world_.run_for(1s);
  EXPECT_EQ(second_.get_count(Body::kOpen), 1);
}

TEST_F(BlockClientTest, IdleVolumeLeavesADeposedPrimaryThatAnswersPings) {
  ASSERT_TRUE(read({0, kBlockSize}).ok());
  located_ = second_.config = make_config(Epoch(2), second_, third_);
  for (int count = 0; count < 9; ++count) {
    volume_->restore_idle_session();
    world_.run_for(4s);
  }
  EXPECT_EQ(second_.get_count(Body::kOpen), 1);
}

TEST_F(BlockClientTest, IdleVolumesShareAPingAndRarelyAskTheController) {
  located_ = first_.config;
  std::vector<std::unique_ptr<ResumableVolume>> volumes;
  while (volumes.size() < 100) {
    volumes.push_back(open_volume(VolumeId(2 + volumes.size())));
    volumes.back()->read({0, kBlockSize}, [](const Result<Buffer>&) {});
  }
  world_.run_for(4s);
  first_.received.clear();
  for (int count = 0; count < 15; ++count) {
    for (const auto& volume : volumes) volume->restore_idle_session();
    world_.run_for(4s);
  }
  EXPECT_LE(first_.received.size(), 15);
  EXPECT_LE(locate_count_, 100);
}

TEST_F(BlockClientTest, RoutineQueriesLeaveABurstToUrgentOnes) {
  located_ = first_.config;
  VolumeLocator locator(host_, host_, "a", {"controller:1"});
  std::vector<std::shared_ptr<VolumeLocator::Query>> queries;
  const auto submit_queries = [&](int count, VolumeLocator::Priority priority) {
    for (int index = 0; index < count; ++index) {
      queries.push_back(std::make_shared<VolumeLocator::Query>());
      queries.back()->known_version = located_->version();
      queries.back()->on_done = [](const Result<pb::VolumeConfig>&) {};
      locator.locate(queries.back(), priority);
    }
  };
  submit_queries(1000, VolumeLocator::Priority::kRoutine);
  world_.run_for(10s);
  EXPECT_GE(locate_count_, 200);
  submit_queries(30, VolumeLocator::Priority::kUrgent);
  EXPECT_TRUE(queries.back()->is_sent);
}

TEST_F(BlockClientTest, StalledVolumesDoNotStarveTheQueriesOfAnIdleOne) {
  spdlog::set_level(spdlog::level::err);
  first_.process.crash();
  second_.process.crash();
  std::vector<std::unique_ptr<AttachedVolume>> volumes;
  for (VolumeId id = VolumeId(2); id < 200; ++id) {
    volumes.push_back(open_volume(id));
    volumes.back()->write(0, make_data(kBlockSize, 1), record_write());
  }
  world_.run_for(10s);
  volume_->restore_idle_session();
  EXPECT_TRUE(world_.run_until([&] { return located_ids_.contains(1); }, 1s));
}

TEST_F(BlockClientTest, AnswerFromBeforeARequestDoesNotVouchForIt) {
  for (FakeNode* informed_member : {&first_, &second_}) {
    open_snapshot("controller:1");
    first_.has_lease = second_.has_lease = false;
    ASSERT_TRUE(is_readable_within(1s));
    informed_member->has_lease = true;
    informed_member->can_serve = false;
    EXPECT_FALSE(is_readable_within(60s));
    informed_member->can_serve = true;
  }
}

TEST_F(BlockClientTest, WaitOfSegmentsForTheLimitIsReportedAndIsNoStall) {
  constexpr std::uint64_t kSegmentCount = 8;
  first_.config = add_layout(first_.config, 4 * kMaxSegmentCount, kSegmentCount);
  first_.config.mutable_limits()->set_iops(1);
  located_ = second_.config = first_.config;
  volume_ = client_.open_volume({"a", {"controller:1"}, first_.config});
  world_.run_for(1s);
  locate_count_ = 0;
  const Time started_at = host_.get_time();
  Duration total_latency{};
  for (std::uint64_t index = 0; index < 2 * kSegmentCount; ++index) {
    volume_->read({index / 2 * kMiB, kBlockSize},
                  [&](const Result<Buffer>&) { total_latency += host_.get_time() - started_at; });
  }
  world_.run_for(20s);
  double reported_seconds = 0;
  for (const pb::ClientMessage& message : first_.received)
    reported_seconds += static_cast<double>(message.io().throttled_microseconds()) / 1e6;
  EXPECT_GT(total_latency, 100s);
  EXPECT_NEAR(reported_seconds, to_seconds(total_latency), 1);
  EXPECT_EQ(second_.get_count(Body::kWatch), 0);
  EXPECT_EQ(locate_count_, 0);
}

TEST_F(BlockClientTest, SectorWriteOfASegmentCountsOnceAgainstTheLimit) {
  first_.config = add_layout(first_.config, 4 * kMaxSegmentCount, 2);
  first_.config.mutable_limits()->set_iops(10);
  located_ = second_.config = first_.config;
  volume_ = client_.open_volume({"a", {"controller:1"}, first_.config});
  for (std::uint64_t index = 0; index < 100; ++index) start_write(index * kBlockSize, 512);
  EXPECT_FALSE(wait_for_writes(8s));
  EXPECT_TRUE(wait_for_writes(3s));
}

// After a reconnection, such a write can reach the primary before the marker.
TEST_F(BlockClientTest, WriteNamesTheSnapshotUntilItsMarkerIsAnswered) {
  pb::VolumeConfig& config = first_.config;
  config = add_layout(config, kMaxSegmentCount, 1);
  volume_ = client_.open_volume({"a", {"controller:1"}, config, {config}});
  config.set_version(config.version() + 1);
  auto& snapshot = *config.add_operations()->mutable_snapshot();
  snapshot.set_snapshot_id(5);
  snapshot.set_is_cut_by_client(true);
  start_write(kBlockSize);
  ASSERT_TRUE(wait_for_writes(1s));

  const auto write = std::ranges::find_if(first_.received, [](const Body& message) {
    return message.io().kind() == pb::IoRequest::WRITE && message.io().offset() == kBlockSize;
  });
  ASSERT_NE(write, first_.received.end());
  EXPECT_EQ(write->io().snapshot_id(), 5);
}

TEST_F(BlockClientTest, FencingFailsPendingAndLaterRequests) {
  first_.config.set_attachment_number(2);
  start_write(0);
  start_write(1, 512);
  ASSERT_TRUE(wait_for_writes(10ms));
  EXPECT_TRUE(absl::IsPermissionDenied(write_status_));
  EXPECT_TRUE(absl::IsPermissionDenied(read({0, 1}).status()));
  EXPECT_EQ(ended_count_, 1);
  EXPECT_EQ(first_.get_count(Body::kIo), 0);
}

TEST_F(BlockClientTest, ControllerEndsTheAttachmentOfAVolumeThatNoNodeKnows) {
  first_.config.Clear();
  second_.config.Clear();
  located_ = absl::PermissionDeniedError("the attachment has ended");
  EXPECT_TRUE(absl::IsPermissionDenied(read({0, 1}).status()));
  EXPECT_EQ(ended_count_, 1);
}

TEST_F(BlockClientTest, OpeningAVolumeAgainEndsTheEarlierHandle) {
  open_session();
  const auto earlier = std::exchange(volume_, open_volume(VolumeId(1)));
  EXPECT_TRUE(read({0, 1}).ok());
  EXPECT_EQ(ended_count_, 1);
}

TEST_F(BlockClientTest, RequestsThatAdvanceOnASlowLinkKeepTheirConnection) {
  open_session();
  world_.get_fabric().get_options().bytes_per_second = 0.125 * kMiB;
  start_write(0, kMiB);
  EXPECT_TRUE(wait_for_writes(9s));
  bool is_read = false;
  volume_->read({0, kMiB}, [&](const Result<Buffer>& data) { is_read = data.ok(); });
  EXPECT_TRUE(world_.run_until([&] { return is_read; }, 9s));
  EXPECT_EQ(first_.get_count(Body::kOpen), 1);
  for (const Body& message : second_.received) EXPECT_FALSE(message.watch().requests_takeover());
}

}  // namespace
}  // namespace bulkhead
