#pragma once

#include <cstdint>

#include "sim/fabric.h"
#include "sim/random.h"
#include "sim/scheduler.h"

namespace bulkhead::sim {

// One deterministic simulation. It must outlive its processes, and a process must outlive the
// objects that use it:
//
//   World world(/*seed=*/1);
//   Process process(world, {Role::kServer, "a", "server-1"});  // A Runtime and a Network.
//   Medium medium(world, 64 * kMiB);
//   SimDisk disk(process, medium);
//   EtcdCluster etcd(world);
//   SimEtcd client(process, etcd);
//   ASSERT_TRUE(world.run_until([&] { return is_complete; }));
class World : public Scheduler {
 public:
  explicit World(std::uint64_t seed = 1) : random_(seed), fabric_(*this, random_) {}
  ~World() { cancel_group(nullptr); }

  Random& get_random() { return random_; }
  Fabric& get_fabric() { return fabric_; }

 private:
  Random random_;
  Fabric fabric_;
};

}  // namespace bulkhead::sim
