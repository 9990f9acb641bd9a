#pragma once

#include <memory>
#include <utility>

namespace bulkhead {

// Lets an object pass callbacks to something that outlives it. A wrapped callback does nothing
// once the scope has been destroyed or cancelled.
class CallbackScope {
 public:
  CallbackScope() = default;
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  template <typename Function>
  auto wrap(Function function) const {
    return [token = std::weak_ptr(token_), function = std::move(function)]<typename... Arguments>(
               Arguments&&... arguments) mutable -> void {
      if (!token.expired()) function(std::forward<Arguments>(arguments)...);
    };
  }

  // Affects only the callbacks wrapped so far.
  void cancel() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace bulkhead
