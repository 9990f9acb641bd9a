// Stands in for libFuzzer in builds without it. Takes -runs=N, -seed=N and input files to replay.

#include <cstdint>
#include <fstream>
#include <iostream>
#include <iterator>
#include <random>
#include <span>
#include <string>
#include <vector>

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

namespace {

// Zeros and small values pass length and type checks far more often than uniform bytes do.
std::vector<std::uint8_t> draw_input(std::mt19937_64& random) {
  std::vector<std::uint8_t> input(random() % (2U << (random() % 12)));
  const std::uint64_t zero_percent = random() % 100;
  const std::uint64_t value_limit = 2U << (random() % 8);
  for (std::uint8_t& byte : input) {
    byte = random() % 100 < zero_percent ? 0 : static_cast<std::uint8_t>(random() % value_limit);
  }
  return input;
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t run_count = 0;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must be repeatable.
  for (const std::string argument : std::span(argv + 1, argc - 1)) {
    const std::string value = argument.substr(argument.find('=') + 1);
    if (argument.starts_with("-runs=")) {
      run_count = std::stoull(value);
    } else if (argument.starts_with("-seed=")) {
      random.seed(std::stoull(value));
    } else if (std::ifstream file(argument, std::ios::binary); file) {
      const std::vector<std::uint8_t> input(std::istreambuf_iterator<char>(file), {});
      LLVMFuzzerTestOneInput(input.data(), input.size());
    } else {
      std::cerr << argument << " is not -runs=N, -seed=N or a readable file\n";
      return 1;
    }
  }
  for (std::uint64_t run = 0; run < run_count; ++run) {
    const std::vector<std::uint8_t> input = draw_input(random);
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
  return 0;
}
