#include "lab/model/random_stream.hpp"

namespace synctree::lab {

// Marsaglia's polar method.
double RandomStream::draw_gaussian() {
  while (true) {
    const double first = draw_symmetric(1);
    const double second = draw_symmetric(1);
    const double radius_squared = first * first + second * second;
    if (radius_squared < 1 && radius_squared > 0) {
      return first * std::sqrt(-2 * std::log(radius_squared) / radius_squared);
    }
  }
}

// The rejection method of Marsaglia and Tsang, which needs a shape of at least 1. Below that,
// Gamma(shape) = Gamma(shape + 1) * U^(1 / shape).
double RandomStream::draw_gamma(double shape, double scale) {
  if (shape < 1) {
    scale *= std::pow(1 - draw_unit(), 1 / shape);
    shape += 1;
  }
  const double center = shape - 1.0 / 3;
  const double spread = 1 / std::sqrt(9 * center);
  while (true) {
    const double gaussian = draw_gaussian();
    const double root = 1 + spread * gaussian;
    if (root <= 0) continue;
    const double cube = root * root * root;
    const double log_acceptance = gaussian * gaussian / 2 + center * (1 - cube + std::log(cube));
    if (std::log(1 - draw_unit()) < log_acceptance) return center * cube * scale;
  }
}

}  // namespace synctree::lab
