#include "replication/retained_images.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/volume_id.h"
#include "replication/replica_record.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

auto get_age_key(const Replica& replica) {
  return std::tuple(replica.get_record().history().history_id(),
                    replica.get_record().cutover_epoch(), replica.get_stored().last_sequence,
                    get_member_epoch(replica.get_record(), replica.is_member()));
}

Status make_space_error(PairId id) {
  return make_error(StatusCode::kResourceExhausted, "no space to retain an image of volume {}",
                    format_volume_id(id));
}

}  // namespace

Replica& RetainedImages::load_image(PairId store_id, const pb::ReplicaRecord& record) {
  const PairId id(record.config().volume_id());
  std::list<Replica>& images = images_[id];
  Replica& image = images.emplace_back(replicas_.get_node_id(), /*instance=*/0, record,
                                       *store_.find_replica(store_id), runtime_.get_time());
  image.store_id_ = store_id;
  images.sort([](const Replica& left, const Replica& right) {
    return get_age_key(left) < get_age_key(right);
  });
  update_snapshots(id);
  replicas_.notify_change(id);
  return image;
}

Result<Replica*> RetainedImages::create_image(ImageId source, pb::ReplicaRecord record) {
  const PairId id = source.pair_id;
  record.set_is_retained_image(true);
  PairId store_id;
  while (store_id == 0 || store_.find_replica(store_id) != nullptr)
    store_id = PairId(runtime_.get_random());
  SpaceManager& space = replicas_.get_space();
  if (!space.try_reserve_rows(id) ||
      !space.make_room(get_provisioned_size(store_.find_replica(id)->size, false), id) ||
      !store_.retain_image(source, store_id, encode_record(record)).ok()) {
    return make_space_error(id);
  }
  spdlog::warn("volume {}: retaining an image with last_sequence={} before a copy changes it",
               format_volume_id(id), store_.find_replica(store_id)->last_sequence);
  return &load_image(store_id, record);
}

Result<Replica*> RetainedImages::retain_replica(const Replica& replica,
                                                std::uint64_t pinned_bytes) {
  const PairId id = replica.get_id();
  // A crash has kept the image, and undone the start of the copy.
  for (Replica* image : list_images(id)) {
    if (!replica.is_partial() && !image->is_partial() &&
        get_age_key(*image) == get_age_key(replica)) {
      return image;
    }
  }
  SpaceManager& space = replicas_.get_space();
  const std::uint64_t byte_count =
      pinned_bytes + get_provisioned_size(replica.get_stored().size, false);
  if (!space.make_room(byte_count, id)) return make_space_error(id);
  pb::ReplicaRecord record = replica.get_record();
  record.set_member_epoch(get_member_epoch(record, replica.is_member()));
  BULKHEAD_ASSIGN_OR_RETURN(image, create_image(id, std::move(record)));
  image->has_last_paired_as_primary_ = replica.has_last_paired_as_primary_;
  image->member_reports_ = replica.member_reports_;
  image->has_unmatched_writes_ = replica.has_unmatched_writes_;
  return image;
}

Status RetainedImages::retain_block(const Replica& target, std::uint64_t offset) {
  const PairId id = target.get_id();
  // An operator selects an image by its sequence number, which a partial one otherwise lacks.
  Sequence number;
  for (Replica* image : list_images(id)) {
    if (image->is_partial()) number = std::max(number, image->get_stored().last_sequence + 1);
    if (!image->contains({offset, kBlockSize}) ||
        store_.find_block_row(image->get_store_id(), offset) != store_.find_block_row(id, offset)) {
      continue;
    }
    image->member_reports_.clear();
    if (!image->get_record().has_replaced_blocks()) {
      image->record_.set_has_replaced_blocks(true);
      replicas_.save_record(*image);
    }
    return {};
  }
  pb::ReplicaRecord record = make_partial_record(target.get_record());
  record.set_has_replaced_blocks(true);
  BULKHEAD_ASSIGN_OR_RETURN(image, create_image(id, std::move(record)));
  store_.reset_sequence(image->get_store_id(), number, number);
  return {};
}

void RetainedImages::delete_image(const Replica& image, bool is_purge) {
  const PairId id = image.get_id();
  const PairId store_id = image.get_store_id();
  images_.at(id).remove_if([&](const Replica& other) { return &other == &image; });
  if (images_.at(id).empty()) images_.erase(id);
  is_purge ? store_.purge_replica(store_id) : store_.delete_replica(store_id);
  update_snapshots(id);
}

void RetainedImages::apply_config(const pb::VolumeConfig& config) {
  for (Replica* image : list_images(PairId(config.volume_id()))) {
    if (config.is_deleted()) {
      replicas_.try_delete_replica(*image, DisposalFacts::Cause::kTombstone);
      continue;
    }
    // The controller repeats a version when a member's address has changed.
    if (config.version() < image->get_config().version() || config.epoch() < image->get_epoch())
      continue;
    const bool is_new_epoch = config.epoch() > image->get_epoch();
    const bool is_new_version = config.version() > image->get_config().version();
    *image->record_.mutable_config() = config;
    if (is_new_epoch) {
      image->member_reports_.clear();
      if (config.retained_node_id() != 0) image->record_.set_may_hold_missing_blocks(true);
    }
    // An export needs the present wrapped key.
    if (is_new_epoch || is_new_version) replicas_.save_record(*image);
  }
}

void RetainedImages::set_continued(Replica& image, bool is_continued) {
  if (image.get_record().is_continued() == is_continued) return;
  image.record_.set_is_continued(is_continued);
  image.record_.clear_source_node_id();
  replicas_.save_record(image);
}

void RetainedImages::record_source(PairId id, NodeId source_id) {
  for (Replica* image : list_images(id)) {
    const NodeId writer_id(image->get_record().source_node_id());
    if (source_id == 0 || (writer_id != 0 && writer_id != source_id)) set_continued(*image, false);
  }
}

void RetainedImages::record_uncommitted_write(PairId id, NodeId source_id) {
  for (Replica* image : list_images(id)) {
    if (!image->get_record().is_continued() || image->get_record().source_node_id() != 0) continue;
    image->record_.set_source_node_id(source_id);
    replicas_.save_record(*image);
  }
}

void RetainedImages::update_snapshots(PairId id) {
  Replica* replica = replicas_.find_replica(id);
  if (replica != nullptr) {
    replica->are_snapshots_unreleased_ = std::ranges::any_of(list_images(id), [&](Replica* image) {
      const auto holds_all = [&](const auto& entry) {
        return std::ranges::includes(entry.second.cut_ids, replica->cut_ids_);
      };
      return !replica->cut_ids_.empty() &&
             std::ranges::count_if(image->member_reports_, holds_all) < 2;
    });
  }
  const bool holds_snapshots = replica != nullptr && replica->holds_image_snapshots();
  for (Replica* image : list_images(id))
    image->cut_ids_ = holds_snapshots ? replica->cut_ids_ : std::vector<std::uint64_t>();
}

std::vector<Replica*> RetainedImages::list_images(PairId id) {
  std::vector<Replica*> images;
  if (const auto found = images_.find(id); found != images_.end()) {
    for (Replica& image : found->second) images.insert(images.begin(), &image);
  }
  return images;
}

std::vector<PairId> RetainedImages::list_store_ids(PairId id) const {
  std::vector<PairId> store_ids;
  if (const auto found = images_.find(id); found != images_.end()) {
    for (const Replica& image : found->second) store_ids.push_back(image.get_store_id());
  }
  return store_ids;
}

}  // namespace bulkhead
