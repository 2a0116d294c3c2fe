package io.evenkeel.fanout;

import io.evenkeel.query.result.PackedAnswers;
import java.util.List;

/**
 * A frame's merged answers.
 *
 * @param offsets where each job's answer begins, and then where the last ends
 * @param owners how many owners they are for
 */
record Merged(
    PackedAnswers answers, int[] offsets, int owners, List<Unit> leftOut, Coverage coverage) {}
