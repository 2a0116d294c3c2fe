package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeadsInALoadTest {
  private static final int BULK = 50;
  private static final int BULKS_PER_SECOND = 5;

  private final Rig rig = new Rig();
  private final int first = rig.leader();
  private final int busy = rig.follower(0);
  private final int idlest = rig.follower(1);
  private final List<CompletableFuture<List<WriteResult>>> bulks = new ArrayList<>();

  @Test
  void aFullMachineLeavesItsLeadToTheIdlestUntilTheLoadEnds() {
    setIdle(0.1, 0.35, 0.5);
    long epoch = rig.group().epoch();

    loadFor(30);
    assertThat(rig.leader()).isEqualTo(idlest);
    assertThat(rig.group().epoch()).isEqualTo(epoch + 1);

    rig.run(10);
    assertThat(rig.leader()).isEqualTo(first);
    bulks.forEach(bulk -> rig.await(bulk).forEach(Rig::written));
    rig.settle();
    assertThat(rig.contents(first, 0)).hasSize(bulks.size() * BULK);
  }

  @Test
  void itTakesItBackOnlyOnceItHasPlentyToSpare() {
    setIdle(0.1, 0.35, 0.5);
    loadFor(10);

    setIdle(0.3, 0.35, 0.5);
    loadFor(20);
    assertThat(rig.leader()).isEqualTo(idlest);

    setIdle(0.45, 0.35, 0.5);
    loadFor(15);
    assertThat(rig.leader()).isEqualTo(first);
  }

  @Test
  void aLoadThatSlowsDoesNotSendItBack() {
    setIdle(0.1, 0.35, 0.5);
    loadFor(10);

    for (int second = 0; second < 20; second++) {
      sendBulk();
      rig.run(1);
    }

    assertThat(rig.leader()).isEqualTo(idlest);
  }

  @Test
  void aStandInThatFillsUpPassesItOn() {
    setIdle(0.05, 0.45, 0.5);
    loadFor(10);

    setIdle(0.05, 0.45, 0.17);
    loadFor(25);

    assertThat(rig.leader()).isEqualTo(busy);
  }

  @Test
  void leadsStayWhereAllMachinesAreNearlyFull() {
    setIdle(0.05, 0.2, 0.1);
    long epoch = rig.group().epoch();

    loadFor(20);

    assertThat(rig.group().epoch()).isEqualTo(epoch);
  }

  @Test
  void leadsStayWithoutALoad() {
    setIdle(0.05, 0.9, 0.9);
    long epoch = rig.group().epoch();

    for (int i = 0; i < 100; i++) {
      rig.put("id" + i, "text");
      rig.run(0.2);
    }

    assertThat(rig.group().epoch()).isEqualTo(epoch);
  }

  @Test
  void andUnderBulksOfEdits() {
    setIdle(0.9, 0.9, 0.9);
    sendBulk("job-");
    rig.run(10);
    setIdle(0.05, 0.9, 0.9);
    long epoch = rig.group().epoch();

    for (int i = 0; i < 20 * BULKS_PER_SECOND; i++) {
      sendBulk("job-");
      rig.run(1.0 / BULKS_PER_SECOND);
    }

    assertThat(rig.group().epoch()).isEqualTo(epoch);
  }

  private void setIdle(double ofFirst, double ofBusy, double ofIdlest) {
    rig.server(first).idlePart().set(ofFirst);
    rig.server(busy).idlePart().set(ofBusy);
    rig.server(idlest).idlePart().set(ofIdlest);
  }

  private void loadFor(int seconds) {
    for (int i = 0; i < seconds * BULKS_PER_SECOND; i++) {
      sendBulk();
      rig.run(1.0 / BULKS_PER_SECOND);
    }
  }

  private void sendBulk() {
    sendBulk(bulks.size() + "-");
  }

  private void sendBulk(String prefix) {
    String text = "x".repeat(4_000);
    bulks.add(
        rig.router.write(
            IntStream.range(0, BULK).mapToObj(n -> rig.op(prefix + n, text)).toList()));
  }
}
