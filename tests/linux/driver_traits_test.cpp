#include "linux/phc/driver_traits.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

TEST(DriverTraitsTest, OnlyAKnownDriverKeepsItsAdjustment) {
  for (const char* name : {"i40e", "ixgbe", "fec", ""}) {
    EXPECT_FALSE(get_driver_traits(name, 250'000'000).keeps_adjustment) << name;
  }
  EXPECT_TRUE(get_driver_traits("ice", 100'000'000).keeps_adjustment);
}

}  // namespace
}  // namespace synctree
