package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.runtime.Message;
import io.evenkeel.store.RequestId;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A part meets a refusal while its router does not know what became of an earlier attempt. */
class RefusalsInDoubtTest {
  private static final WriteResult.Failed OUTDATED = WriteErrors.refused(0, Obstacle.OLD_MAPPING);

  private final Rig rig = new Rig();

  @BeforeEach
  void write() {
    rig.put("a", "one");
  }

  private void changeTheIndexDuringAFailover() {
    rig.run(0.3);
    rig.kill(rig.leader());
    rig.heal();
    rig.coordinator.apply(new Command.UpdateIndex(rig.indexId(), 1, "{ }"));
  }

  @Test
  void aWriteThatTheOldLeaderNeverLoggedIsRefusedAsOutdated() {
    rig.drop(WriteAttempt.class, rig.leader());
    var write = rig.send(rig.op("a", "two"));
    changeTheIndexDuringAFailover();

    assertThat(rig.await(write)).isEqualTo(OUTDATED);
    assertThat(rig.get("a")).isEqualTo("one");
  }

  @Test
  void aWriteThatTheOldLeaderLoggedIsAcknowledged() {
    rig.world.filter((_, _, message) -> message instanceof WriteReply);
    var write = rig.send(rig.op("a", "two"));
    changeTheIndexDuringAFailover();

    assertThat(Rig.written(rig.await(write)).version()).isEqualTo(2);
  }

  @Test
  void aSettlingLearnsThatItsIndexWasDeletedDuringAFailover() {
    rig.drop(WriteAttempt.class, rig.leader());
    var settling = rig.settleAll(rig.router).handle((_, failure) -> failure);
    changeTheIndexDuringAFailover();
    rig.coordinator.apply(new Command.DeleteIndex(rig.indexId()));

    assertThat(rig.await(settling))
        .hasMessageContaining(WriteErrors.refused(0, Obstacle.NO_INDEX).reason());
  }

  @Test
  void aWriteDoesNotPassAnEarlierOneOfItsIdThatOneHalfOfASplitLeftUnknown() {
    String low = idWithHashOfSign(1);
    String high = idWithHashOfSign(-1);
    rig.drop(WriteAttempt.class, rig.leader());
    var bulk =
        rig.router.write(
            List.of(rig.op(low, "x"), rig.op(high, "x"), rig.op(high, "y".repeat(400_000))));
    rig.run(0.3);
    rig.coordinator.apply(new Command.WantGroups(2));
    rig.coordinator.apply(new Command.Split(0, rig.group().epoch()));
    var inquiries = new ArrayList<RequestId>();
    rig.world.filter((_, _, message) -> answersForUpperHalf(message, inquiries));

    assertThat(rig.await(bulk)).extracting(Rig::status).endsWith(500, 503);
  }

  private static String idWithHashOfSign(int sign) {
    return Stream.iterate("b", id -> id + "b")
        .filter(id -> Long.signum(Hashes.of(id)) == sign)
        .findFirst()
        .orElseThrow();
  }

  private static boolean answersForUpperHalf(Message message, List<RequestId> inquiries) {
    if (message instanceof WriteAttempt attempt) {
      attempt.parts().stream()
          .filter(part -> part.isInquiry() && part.group() == 1)
          .forEach(part -> inquiries.add(part.request()));
    }
    return message instanceof WriteReply reply
        && reply.verdicts().stream()
            .anyMatch(
                each ->
                    each instanceof Verdict.Done done
                        && inquiries.contains(done.receipt().request()));
  }
}
