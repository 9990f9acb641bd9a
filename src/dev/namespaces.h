#pragma once

#include <string>

#include "common/file_descriptor.h"
#include "dev/layout.h"

namespace bulkhead {

// Moves the calling thread into a named network namespace until its destruction.
class NamespaceScope {
 public:
  // Does nothing if `name` is empty.
  static Result<NamespaceScope> enter(const std::string& name);
  NamespaceScope(NamespaceScope&&) = default;
  ~NamespaceScope();

 private:
  explicit NamespaceScope(FileDescriptor previous) : previous_(std::move(previous)) {}

  FileDescriptor previous_;
};

// Gives each process that lacks one a namespace, with a veth link to the cluster's router
// namespace. All traffic between processes passes that namespace's forward hook, and nothing in
// the host's namespace changes. journal/local-cluster.md explains why it routes and has no bridge.
Status create_namespaces(const ClusterLayout& layout);
Status delete_namespaces(const ClusterLayout& layout);

}  // namespace bulkhead
