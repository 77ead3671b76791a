package org.nareva.records.recipes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that an export says about one person.
 *
 * @param isDead true without a {@code deathDay} if the export has no date for the death
 * @param emergencyDays the distinct days on which an emergency visit began
 */
record Patient(
    String id,
    @Nullable Integer birthYear,
    String sex,
    boolean isDead,
    @Nullable Integer deathDay,
    List<Visit> visits,
    List<Integer> emergencyDays) {}
