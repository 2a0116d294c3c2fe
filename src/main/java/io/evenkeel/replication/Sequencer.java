package io.evenkeel.replication;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.store.Edit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.store.Receipt;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides the writes of one part, in order, against everything logged before, and logs them. */
final class Sequencer {
  private final Member member;
  private final Leader leader;
  private final int[] candidates;
  private final Map<String, Listing> written = new HashMap<>();
  private final List<Edit> edits = new ArrayList<>();
  private Marks marks;

  private Sequencer(Member member, Leader leader, int[] candidates) {
    this.member = member;
    this.leader = leader;
    this.candidates = candidates;
    marks = leader.marks();
  }

  /**
   * Logs the part and returns its receipt. Conflicts are logged too: the version in their way may
   * not be committed yet, and a repeat of the part must not succeed after its client saw a 409.
   */
  static Receipt log(Member member, Leader leader, int[] candidates, Part part) {
    var sequencer = new Sequencer(member, leader, candidates);
    var receipt = new Receipt(part.request(), part.ops().stream().map(sequencer::decide).toList());
    leader.append(sequencer.marks, sequencer.edits, receipt);
    return receipt;
  }

  private Receipt.Item decide(WriteOp op) {
    long hash = Hashes.of(op.id());
    Listing before = written.get(op.id());
    if (before == null) {
      before = member.log().listingAt(Long.MAX_VALUE, marks.indexId(), hash, op.id());
    }
    if (!Versions.allow(op, before)) {
      return Versions.conflict(before);
    }
    var after =
        new Listing(
            marks.indexId(),
            hash,
            op.id(),
            op.source(),
            Versions.next(op, before),
            op.condition() instanceof Condition.External || (before != null && before.external()),
            marks.nextSeqNo(),
            member.group().epoch(),
            op.mappingVersion(),
            before != null ? before.owner() : place(op, hash));
    marks = marks.withNextSeqNo(after.seqNo() + 1);
    written.put(op.id(), after);
    edits.add(new Edit.Write(after, before == null));
    return new Receipt.Item(
        Versions.fate(op, before), after.version(), after.seqNo(), after.term());
  }

  private Owner place(WriteOp op, long hash) {
    Placer placer = op.source() == null ? Placer.BY_HASH : member.host.parts.placer();
    int server = placer.place(member.id, hash, candidates, op.words());
    if (Arrays.binarySearch(candidates, server) < 0) {
      throw new IllegalStateException("server " + server + " was not a candidate");
    }
    marks = leader.moves().giving(marks, server);
    return Owner.of(server);
  }
}
