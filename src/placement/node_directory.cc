#include "placement/node_directory.h"

#include <spdlog/spdlog.h>

#include "coordination/shared_keys.h"
#include "placement/timing.h"
#include "protocol/node_record.pb.h"

namespace bulkhead::placement {

NodeDirectory::NodeDirectory(Runtime& runtime, Etcd& etcd, Observer observer)
    : runtime_(runtime), etcd_(etcd), observer_(std::move(observer)), timer_(runtime) {
  read_records();
}

void NodeDirectory::request_refresh() {
  if (!std::exchange(is_refresh_requested_, true) && reader_ == nullptr) schedule_read();
}

void NodeDirectory::read_records() {
  is_refresh_requested_ = false;
  descriptions_.clear();
  auto add_record = [this](const Etcd::Entry& entry) -> Status {
    pb::NodeRecord record;
    if (!record.ParseFromString(entry.value)) {
      return make_error(StatusCode::kDataLoss, "the record {} is malformed", entry.key);
    }
    if (!record.is_replaced()) descriptions_.push_back(std::move(*record.mutable_description()));
    return {};
  };
  reader_ =
      std::make_unique<PrefixReader>(etcd_, kNodePrefix, add_record, [this](const Status& status) {
        read_at_ = runtime_.get_time();
        if (status.ok()) {
          observer_(descriptions_);
        } else {
          spdlog::warn("cannot read the node records: {}", get_message(status));
          is_refresh_requested_ = true;
        }
        schedule_read();
        reader_.reset();
      });
}

void NodeDirectory::schedule_read() {
  // Reading a record from etcd costs as much as examining 64 items in memory.
  const Duration refresh_interval = kCheckInterval + get_work_interval(64 * descriptions_.size());
  const Time time = read_at_ + (is_refresh_requested_ ? refresh_interval : kInventoryTimeout);
  timer_.start(std::max(time - runtime_.get_time(), Duration::zero()), [this] { read_records(); });
}

}  // namespace bulkhead::placement
