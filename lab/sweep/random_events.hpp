// Draws the overlapping events of a schedule.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Returns an event with only its start and its duration. Half of them start within seconds of an
/// edge of an earlier event, where races are likely.
[[nodiscard]] ScheduleEvent draw_event_span(RandomChoices& random, const Schedule& schedule);

/// Makes `event` a standing queue at one server: one-way, two-way or alternating.
void draw_standing_queue(RandomChoices& random, const Schedule& schedule, ScheduleEvent& event);

/// Returns any event but a silent fault. It usually keeps the declared limits.
[[nodiscard]] ScheduleEvent draw_event(RandomChoices& random, const Schedule& schedule);

}  // namespace synctree::lab
