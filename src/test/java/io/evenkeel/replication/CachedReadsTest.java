package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.written;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.replication.ClientMessage.Finding;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.store.Excerpt;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CachedReadsTest {
  private final Rig rig = new Rig();
  private final List<Finding> findings = new ArrayList<>();

  @BeforeEach
  void cacheAListing() {
    rig.put("a", "one");
    rig.get("a");
    rig.world.filter(
        (_, _, message) ->
            message instanceof ReadReply reply && !findings.addAll(reply.findings()));
  }

  private void elsewhere(WriteOp op) {
    written(rig.await(rig.otherRouter.write(List.of(op))).getFirst());
  }

  @Test
  void aRepeatedReadIsConfirmedWithoutSendingTheListingAgain() {
    rig.put("b", "another listing");

    assertThat(rig.get("a")).isEqualTo("one");
    assertThat(findings).singleElement().matches(finding -> finding.result() == null);
  }

  @Test
  void anExcerptIsCutByTheServerAndNeverStandsInForAnother() {
    Codec.accept(FirstBytes.class);

    assertThat(List.of(excerpt(2), excerpt(2), excerpt(1), rig.get("a")))
        .containsExactly("on", "on", "o", "one");
    assertThat(findings)
        .map(finding -> finding.result() == null)
        .containsExactly(false, true, false, false);
  }

  @Test
  void moreExcerptsThanAreRememberedAreStillToldApart() {
    Codec.accept(FirstBytes.class);
    for (int i = 0; i < 200; i++) {
      assertThat(excerpt(i % 100)).hasSize(i % 100);
    }
  }

  record FirstBytes(int count) implements Excerpt {
    @Override
    public byte[] apply(byte[] source) {
      return Arrays.copyOf(source, count);
    }
  }

  private String excerpt(int bytes) {
    var read =
        rig.router.read(
            rig.indexId(), List.of("a"), new FirstBytes(bytes), Duration.ofSeconds(1), null);
    return new String(((ReadResult.Found) rig.await(read).getFirst()).listing().source(), UTF_8);
  }

  @Test
  void anEditOrDeleteThroughAnotherRouterShowsAtOnce() {
    elsewhere(rig.op("a", "two"));
    assertThat(rig.get("a")).isEqualTo("two");

    elsewhere(WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE));
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void nothingIsShownWithoutALeasedMember() {
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    rig.kill(rig.follower(0));
    rig.kill(rig.follower(1));
    rig.run(3);

    assertThat(rig.get("a")).isEqualTo("unconfirmed");
  }

  @Test
  void anEditIsNotMissedByServersThatRestartedSince() {
    elsewhere(rig.op("a", "two"));
    List.of(0, 1, 2).forEach(rig::start);
    rig.settle();

    assertThat(rig.get("a")).isEqualTo("two");
  }

  @Test
  void aListingOfADeletedIndexIsNotShownInTheNext() {
    rig.coordinator.apply(new Command.DeleteIndex(rig.indexId()));
    rig.createIndex();

    assertThat(rig.get("a")).isEqualTo("absent");
  }
}
