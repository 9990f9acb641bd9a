#pragma once

#include <algorithm>

#include "transport/stream_cipher.h"

namespace bulkhead::sim {

// Stands in for TLS inside a relay. Simulated clients delay and drop streams, and never alter one.
class NullCipher final : public StreamCipher {
 public:
  static std::unique_ptr<StreamCipher> create(Options options) {
    return std::make_unique<NullCipher>(std::move(options));
  }

  explicit NullCipher(Options options) : options_(std::move(options)) {}

  Result<bool> continue_handshake(Buffer& /*input*/) override { return true; }
  Result<std::size_t> decrypt(Buffer& input, std::span<std::uint8_t> plaintext) override {
    const std::size_t size = std::min(input.size(), plaintext.size());
    std::copy_n(input.data(), size, plaintext.data());
    input.remove_prefix(size);
    return size;
  }
  Status encrypt(std::span<const std::uint8_t> plaintext) override {
    options_.on_ciphertext(plaintext);
    return {};
  }
  [[nodiscard]] const Identity& get_peer() const override { return peer_; }

 private:
  Options options_;
  Identity peer_;
};

}  // namespace bulkhead::sim
