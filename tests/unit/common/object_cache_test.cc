#include "common/object_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace bulkhead {
namespace {

class ObjectCacheTest : public testing::Test {
 protected:
  void SetUp() override { reset_object_cache(/*is_enabled=*/true); }
  void TearDown() override { reset_object_cache(/*is_enabled=*/false); }

  static void allocate_and_free(std::size_t count, std::size_t size) {
    std::vector<void*> objects(count);
    for (void*& object : objects) object = allocate_object(size);
    for (void* object : objects) free_object(object, size);
  }
};

TEST_F(ObjectCacheTest, KeepsABoundedCountOfSmallObjectsOnlyWhileEnabled) {
  allocate_and_free(2 * kMaxCachedObjectCount, kMaxCachedObjectSize);
  allocate_and_free(10, kMaxCachedObjectSize + 1);
  allocate_and_free(10, 0);
  allocate_and_free(10, 1);  // It reuses the previous ones.
  EXPECT_EQ(reset_object_cache(/*is_enabled=*/false), kMaxCachedObjectCount + 10);
  allocate_and_free(10, 64);
  EXPECT_EQ(reset_object_cache(/*is_enabled=*/false), 0);
}

TEST_F(ObjectCacheTest, OtherThreadStartsDisabledAndMayFreeAnyObject) {
  void* object = allocate_object(64);
  std::thread([object] {
    free_object(object, 64);
    EXPECT_EQ(reset_object_cache(/*is_enabled=*/false), 0);
  }).join();
  EXPECT_EQ(reset_object_cache(/*is_enabled=*/true), 0);
}

TEST_F(ObjectCacheTest, LiveObjectsHaveTheirSizeAndKeepTheirContent) {
  struct Object {
    std::span<std::uint8_t> bytes;
    std::uint8_t value;
  };
  std::minstd_rand random(1);
  std::vector<Object> objects;
  for (int step = 0; step < 100'000 || !objects.empty(); ++step) {
    if (step < 100'000 && (objects.empty() || random() % 2 == 0)) {
      const std::size_t size = random() % (kMaxCachedObjectSize + 32);
      auto* memory = static_cast<std::uint8_t*>(allocate_object(size));
      ASSERT_GE(::malloc_usable_size(memory), size);
      objects.push_back({{memory, size}, static_cast<std::uint8_t>(step)});
      std::ranges::fill(objects.back().bytes, objects.back().value);
      continue;
    }
    std::swap(objects[random() % objects.size()], objects.back());
    const auto [bytes, value] = objects.back();
    objects.pop_back();
    ASSERT_EQ(std::ranges::count(bytes, value), std::ssize(bytes));
    free_object(bytes.data(), bytes.size());
  }
}

}  // namespace
}  // namespace bulkhead
