package io.evenkeel.fanout;

import java.util.List;

/**
 * What holds for all the answers of a frame.
 *
 * @param missing the owners of which some share is left out, in order
 * @param outdated whether some server refused because the frame's map version is gone there
 * @param redefinedBy a later map version in which some server knows the index or a search pipeline
 *     to differ, or 0
 * @param slowest the server whose answer came last, or -1
 */
public record Coverage(List<Integer> missing, boolean outdated, long redefinedBy, int slowest) {}
