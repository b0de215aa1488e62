// The checker's verdict and metrics.
#pragma once

namespace synctree::lab {

struct CheckResult {
  [[nodiscard]] bool has_violations() const;
};

}  // namespace synctree::lab
