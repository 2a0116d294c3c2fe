package io.evenkeel.fanout;

import io.evenkeel.query.result.Partial;

/**
 * The answer to one job.
 *
 * @param more whether unseen hits may follow the last one
 * @param owners how many owners it is for, those that are missing included
 * @param path from when it was asked for
 */
public record Answer(
    Partial partial, boolean more, int owners, Coverage coverage, CriticalPath path) {}
