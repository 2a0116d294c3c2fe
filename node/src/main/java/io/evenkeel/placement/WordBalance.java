package io.evenkeel.placement;

import java.util.List;
import java.util.Map;

/**
 * One word's exact count on each server. Any word can be asked for, steered or not.
 *
 * @param counts by server name, in the map's order
 * @param missing the names of servers whose counts are not included
 */
public record WordBalance(
    boolean tracked, boolean steered, Map<String, Integer> counts, List<String> missing) {}
