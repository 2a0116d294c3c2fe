package io.evenkeel.vitals;

import io.evenkeel.store.StoreFigures;
import io.evenkeel.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * A server's own figures. Rates are over the last ten seconds.
 *
 * @param coversPerSecond the searches in which it answered for a neighbour
 * @param cpuMicrosPerSearch for cheap searches, which every server runs alike
 * @param costlyCores the CPU that went to costly searches
 * @param stalledShare the part of the time in which the process did not run when it wanted to
 * @param store null until the feature level has risen
 */
public record Vitals(
    double searchesPerSecond,
    double coversPerSecond,
    double cpuMicrosPerSearch,
    double costlyCores,
    double droppedFramesPerSecond,
    double stalledShare,
    Resources resources,
    @Since(17) @Nullable StoreFigures store) {}
