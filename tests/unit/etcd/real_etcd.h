#pragma once

#include <boost/process/child.hpp>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "etcd/etcd_client.h"

namespace bulkhead {

// A cluster of etcd processes on loopback, with mutual TLS, and a client of it.
class RealEtcd {
 public:
  explicit RealEtcd(std::size_t member_count);
  ~RealEtcd();

  EtcdClient& get_client() { return *client_; }
  EventLoop& get_loop() { return *loop_; }
  std::unique_ptr<EtcdClient> create_client(const Identity& identity);
  // Returns when the member has exited or stopped.
  void send_signal(std::size_t member_index, int signal_number);

  // Runs the loop until the completion that `start` receives is called.
  template <typename Value, typename Start>
  Result<Value> wait_for_result(Start start) {
    Result<Value> result;
    start([&](Result<Value> value) {
      result = std::move(value);
      loop_->stop();
    });
    loop_->run();
    return result;
  }

 private:
  std::filesystem::path directory_;
  Pki pki_;
  std::vector<std::string> endpoints_;
  std::vector<boost::process::child> members_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<EtcdClient> client_;
};

}  // namespace bulkhead
