package io.evenkeel.fanout;

import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.HeapShare;

/**
 * What the fan-outs of one loop may hold of their peers' answers, however many peers there are.
 *
 * @param inbox for replies that wait for the loop
 * @param room for large replies that wait for their frame's merge
 */
record AnswerMemory(AnswerRoom inbox, AnswerRoom room, Glossaries glossaries) {
  AnswerMemory(Clock clock) {
    this(
        new AnswerRoom(HeapShare.LARGE_ANSWERS.mostBytes()),
        AnswerRoom.ofHeap(),
        new Glossaries(clock));
  }
}
