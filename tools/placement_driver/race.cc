#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "coordination/leader_election.h"
#include "coordination/shared_keys.h"
#include "etcd/etcd_client.h"
#include "protocol/recovery.pb.h"
#include "tools/placement_driver/driver.h"

namespace bulkhead::placement_driver {
namespace {

// A copy at this rate creates its candidate and sends no data.
constexpr std::uint64_t kStagingRate = 1;
constexpr std::uint64_t kCopiesPerSecond = 2;
constexpr std::uint64_t kMaxShareOfBandwidthDivisor = 4;
constexpr std::size_t kTargetSampleCount = 16;
constexpr Duration kStepInterval = std::chrono::milliseconds(20);
constexpr Duration kStagingTimeout = std::chrono::seconds(3);
constexpr Duration kProgressTimeout = std::chrono::seconds(30);
// Long enough for the last winners to appear in an inventory.
constexpr Duration kSettlingTime = std::chrono::seconds(2);

struct Node {
  std::unique_ptr<Connection> connection;
  pb::NodeDescription description;
  pb::NodeReport report;  // The latest with whole lists.
  std::uint64_t report_number = 0;
  pb::Inventory inventory;
  std::map<PairId, pb::CopyGrant> grants;
  std::vector<PairId> evicted_volume_ids;
  std::uint64_t reserved_bytes = 0;
  std::uint64_t grants_number = 0;

  [[nodiscard]] NodeId get_id() const { return NodeId(description.member().node_id()); }
};

// Returns the element of a repeated field that has `pair_id`, or null.
template <typename Field>
const typename Field::value_type* find_volume(const Field& field, PairId pair_id) {
  const auto found =
      std::ranges::find(field, std::uint64_t{pair_id}, &Field::value_type::volume_id);
  return found == field.end() ? nullptr : &*found;
}

struct Race {
  struct Side {
    Node* source = nullptr;
    Node* target = nullptr;
    bool was_sealed = false;
    bool has_won = false;
  };

  std::array<Side, 2> sides;
  std::uint64_t size_bytes = 0;
  std::uint64_t rate = 0;  // Of each copy.
  Time staged_at;
  bool is_running = false;
};

class RaceDriver {
 public:
  RaceDriver(EventLoop& loop, LeaderElection& election, const RaceOptions& options)
      : loop_(loop),
        election_(election),
        options_(options),
        timer_(loop),
        progressed_at_(loop.get_time()) {}

  Result<nlohmann::json> run() {
    BULKHEAD_ASSIGN_OR_RETURN(network, create_network(loop_, options_.tls_directory));
    const auto listener = network->listen(
        options_.address, [this](auto connection) { accept_connection(std::move(connection)); });
    BULKHEAD_RETURN_IF_ERROR(listener.status());
    const Time started_at = loop_.get_time();
    run_step();
    loop_.run();

    std::array<std::size_t, 3> count_by_winner_count{};
    std::size_t both_sealed_count = 0;
    for (const auto& [pair_id, race] : races_) {
      if (!race.is_running) continue;
      ++count_by_winner_count[std::ranges::count_if(race.sides, &Race::Side::has_won)];
      both_sealed_count += std::ranges::all_of(race.sides, &Race::Side::was_sealed) ? 1 : 0;
    }
    return nlohmann::json{{"overlapped_count", overlapped_count_},
                          {"both_seen_sealed_count", both_sealed_count},
                          {"no_winner_count", count_by_winner_count[0]},
                          {"double_winner_count", count_by_winner_count[2]},
                          {"seconds", to_seconds(loop_.get_time() - started_at)}};
  }

 private:
  void accept_connection(std::unique_ptr<Connection> connection) {
    // The controller and the API find no placement service here.
    if (connection->get_peer().role != Role::kServer) return;
    Node& node = nodes_[connection->get_peer().name];
    connection->set_handlers(
        {.on_frame = [this, &node](const Frame& frame) { handle_report(node, frame); },
         .on_closed = [&node](const Status&) { node.connection.reset(); }});
    node.connection = std::move(connection);
  }

  void handle_report(Node& node, const Frame& frame) {
    pb::NodeToPlacement message;
    if (!frame.parse_into(message) || !message.has_report()) return;
    node.report_number = message.report().number();
    if (message.report().has_description()) node.description = message.report().description();
    // A server goes on sending changes after a real leader. The driver asks for whole lists
    // instead.
    if (message.report().has_changes()) return send_grants(node);
    node.report = std::move(*message.mutable_report());
    if (node.report.has_inventory()) node.inventory = node.report.inventory();
    election_.record_node_contact(node.get_id());
    if (nodes_by_id_.emplace(node.get_id(), &node).second) targets_.push_back(&node);
    for (const pb::CopyReport& copy : node.report.copies()) {
      if (Race::Side* side = find_side(PairId(copy.volume_id()), &Race::Side::source, node)) {
        side->was_sealed |= copy.state() == pb::CopyReport::CUTTING_OVER;
      }
    }
    for (const pb::ReplicaReport& replica : node.report.inventory().replicas()) {
      if (Race::Side* side = find_side(PairId(replica.volume_id()), &Race::Side::target, node)) {
        side->has_won = true;
      }
    }
    send_grants(node);
  }

  Race::Side* find_side(PairId pair_id, Node* Race::Side::*role, const Node& node) {
    const auto race = races_.find(pair_id);
    if (race == races_.end()) return nullptr;
    auto* side = std::ranges::find(race->second.sides, &node, role);
    return side == race->second.sides.end() ? nullptr : side;
  }

  static void send_grants(Node& node) {
    if (!node.connection) return;
    pb::PlacementToNode message;
    pb::Grants& grants = *message.mutable_grants();
    grants.set_number(++node.grants_number);
    grants.set_report_number(node.report_number);
    if (node.report_number != node.report.number())
      grants.set_baseless_report_number(node.report_number);
    for (const auto& [pair_id, grant] : node.grants) *grants.add_copies() = grant;
    for (const PairId id : std::exchange(node.evicted_volume_ids, {})) {
      grants.add_evicted_volume_ids(id);
    }
    node.connection->send(message);
  }

  void run_step() {
    const Time now = loop_.get_time();
    std::erase_if(open_ids_, [&](PairId id) { return !advance_race(id, races_.at(id), now); });
    if (targets_.size() == options_.server_count) stage_races(now);
    const bool is_finished = open_ids_.empty() && overlapped_count_ >= options_.race_count;
    if (now - progressed_at_ > (is_finished ? kSettlingTime : kProgressTimeout))
      return loop_.stop();
    timer_.start(kStepInterval, [this] { run_step(); });
  }

  // Keeps three times as many races open as the rate lets run, because staging takes a report.
  void stage_races(Time now) {
    for (std::size_t attempt = 0; attempt < options_.server_count; ++attempt) {
      if (open_rate_ >= 3 * options_.bytes_per_second ||
          overlapped_count_ + staging_count_ >= options_.race_count) {
        return;
      }
      Node& source = draw_node();
      const auto& replicas = source.inventory.replicas();
      const auto replica = std::ranges::find_if(replicas, [&](const pb::ReplicaReport& entry) {
        return entry.is_primary() && !races_.contains(PairId(entry.volume_id()));
      });
      if (replica != replicas.end()) stage_race(source, *replica, now);
    }
  }

  void stage_race(Node& primary, const pb::ReplicaReport& replica, Time now) {
    Race race{.sides = {{{&primary}, {nodes_by_id_.at(NodeId(replica.peer_node_id()))}}},
              .size_bytes = replica.size_bytes(),
              .rate = std::min(
                  {kCopiesPerSecond * replica.stored_bytes(),
                   primary.description.bandwidth_bytes_per_second() / kMaxShareOfBandwidthDivisor,
                   options_.bytes_per_second / 2}),
              .staged_at = now};
    for (Race::Side& side : race.sides) {
      side.target = draw_target(race, *side.source);
      if (side.target == nullptr) return;
    }
    for (std::size_t index = 0; index < race.sides.size(); ++index) {
      const Race::Side& side = race.sides[index];
      pb::CopyGrant& grant = side.source->grants[PairId(replica.volume_id())];
      grant.set_volume_id(replica.volume_id());
      grant.set_replaced_node_id(race.sides[1 - index].source->get_id());
      *grant.mutable_target() = side.target->description.member();
      grant.set_purpose(pb::CopyGrant::MOVE);
      side.target->reserved_bytes += race.size_bytes;
    }
    set_rates(PairId(replica.volume_id()), race, kStagingRate);
    open_rate_ += 2 * race.rate;
    ++staging_count_;
    open_ids_.insert(PairId(replica.volume_id()));
    races_.emplace(replica.volume_id(), race);
  }

  Node& draw_node() { return *targets_[loop_.get_random() % targets_.size()]; }

  // Returns the emptiest of a few nodes, so that the spare space stays spread over the zone.
  Node* draw_target(const Race& race, const Node& source) {
    Node* best = nullptr;
    const auto get_used_bytes = [](const Node& node) {
      return node.report.provisioned_bytes() + node.reserved_bytes;
    };
    for (std::size_t attempt = 0; attempt < kTargetSampleCount; ++attempt) {
      Node& node = draw_node();
      const bool is_involved = std::ranges::any_of(race.sides, [&](const Race::Side& side) {
        return side.source == &node || side.target == &node;
      });
      if (!is_involved && node.description.rack() != source.description.rack() &&
          get_used_bytes(node) + race.size_bytes <= node.description.capacity_bytes() &&
          (best == nullptr || get_used_bytes(node) < get_used_bytes(*best))) {
        best = &node;
      }
    }
    return best;
  }

  static void set_rates(PairId pair_id, const Race& race, std::uint64_t rate) {
    for (const Race::Side& side : race.sides) {
      side.source->grants.at(pair_id).set_bytes_per_second(rate);
      send_grants(*side.source);
    }
  }

  // Returns whether the race is still open. It counts as overlapped only if both sources and both
  // targets have reported their copy before either copy may send data.
  bool advance_race(PairId pair_id, Race& race, Time now) {
    const auto is_copying = [&](const Race::Side& side) {
      return find_volume(side.source->report.copies(), pair_id) != nullptr;
    };
    const auto is_staged = [&](const Race::Side& side) {
      return is_copying(side) && find_volume(side.target->report.candidates(), pair_id) != nullptr;
    };
    if (race.is_running) {
      if (std::ranges::any_of(race.sides, is_copying)) return true;
      running_rate_ -= 2 * race.rate;
      progressed_at_ = now;
    } else if (std::ranges::all_of(race.sides, is_staged)) {
      if (running_rate_ + 2 * race.rate > options_.bytes_per_second) return true;
      race.is_running = true;
      running_rate_ += 2 * race.rate;
      --staging_count_;
      ++overlapped_count_;
      release_reservations(race);
      set_rates(pair_id, race, race.rate);
      return true;
    } else if (now - race.staged_at < kStagingTimeout) {
      return true;
    } else {
      --staging_count_;
      release_reservations(race);
    }
    open_rate_ -= 2 * race.rate;
    for (const Race::Side& side : race.sides) {
      side.source->grants.erase(pair_id);
      side.target->evicted_volume_ids.push_back(pair_id);
    }
    return false;
  }

  static void release_reservations(const Race& race) {
    for (const Race::Side& side : race.sides) side.target->reserved_bytes -= race.size_bytes;
  }

  EventLoop& loop_;
  LeaderElection& election_;
  const RaceOptions& options_;
  Timer timer_;
  Time progressed_at_;
  std::map<std::string, Node> nodes_;
  std::map<NodeId, Node*> nodes_by_id_;
  std::vector<Node*> targets_;
  std::map<PairId, Race> races_;  // A volume races once.
  std::set<PairId> open_ids_;
  std::size_t staging_count_ = 0;
  std::size_t overlapped_count_ = 0;
  std::uint64_t open_rate_ = 0;
  std::uint64_t running_rate_ = 0;
};

}  // namespace

Result<nlohmann::json> run_races(EventLoop& loop, const RaceOptions& options) {
  BULKHEAD_ASSIGN_OR_RETURN(tls, load_tls(options.tls_directory));
  EtcdClient etcd(loop, {.endpoints = options.etcd_addresses, .tls = tls, .zone = options.zone});
  // Otherwise the controller would stand in for placement, and take the nodes away.
  LeaderElection election(loop, etcd, kPlacementElectionPrefix, "race-driver", {[] {}, [] {}});
  return RaceDriver(loop, election, options).run();
}

}  // namespace bulkhead::placement_driver
