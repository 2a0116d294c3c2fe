package io.evenkeel.replication.member;

import io.evenkeel.map.LogPosition;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.wire.Hashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Tells how far logs have come, in the coordinators' terms. */
public final class Positions {
  private Positions() {}

  /** What each of the members that is in sync has applied. Any thread may ask. */
  public static List<LogPosition> committed(Collection<Member> members) {
    var commits = new ArrayList<LogPosition>();
    for (Member member : members) {
      Standing standing = member.standing();
      if (standing != null) {
        GroupState state = standing.log().state();
        commits.add(of(member.id, standing.epoch(), state.applied(), state.marks()));
      }
    }
    return commits;
  }

  /** Where the member's log ends. */
  public static LogPosition end(Member member) {
    return of(member.id, member.group().epoch(), member.log().last(), member.log().lastMarks());
  }

  private static LogPosition of(int group, long epoch, LogPoint point, Marks marks) {
    var counts = ByteBuffer.allocate(2 * Long.BYTES * marks.counters().size());
    marks.counters().stream()
        .filter(counter -> counter.nextSeqNo() > 0)
        .forEach(counter -> counts.putLong(counter.indexId()).putLong(counter.nextSeqNo()));
    long writes = Hashes.of(counts.array(), 0, counts.position());
    return new LogPosition(group, epoch, point.epoch(), point.position(), writes);
  }
}
