package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import io.evenkeel.wire.Since;
import io.evenkeel.wire.Tag;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  record Greeting(String before, @Since(21) String added, String after) implements Message {}

  record Empty() {}

  record Grown(@Since(21) @Nullable Long added) {}

  record Older(Empty inner, String after) implements Message {}

  record Newer(Grown inner, String after) implements Message {}

  private static final Greeting WHOLE = new Greeting("a", "b", "c");

  private final FeatureLevel old = new FeatureLevel(19, 20);
  private final FeatureLevel upgraded = new FeatureLevel(20, 21);
  private final FeatureLevel other = new FeatureLevel(20, 21);

  @BeforeAll
  static void accept() {
    Codec.accept(Greeting.class);
    Codec.accept(Older.class);
    Codec.accept(Newer.class);
  }

  @Test
  void aRecordThatWasEmptyKeepsItsByteUntilTheLevelRises() {
    var newer = new Newer(new Grown(null), "c");

    assertThat(upgraded.encode(newer)).hasSameSizeAs(old.encode(new Older(new Empty(), "c")));
    assertThat(old.read(new ByteReader(upgraded.encode(newer)))).isEqualTo(newer);
  }

  @Test
  void aNewComponentIsLeftOutUntilTheLevelRises() {
    assertThat(pass(upgraded, old)).isEqualTo(new Greeting("a", null, "c"));
  }

  @Test
  void whoeverReadsARaisedFramePassesItOnWhole() {
    upgraded.raise(21);

    assertThat(pass(upgraded, other)).isEqualTo(WHOLE);
    assertThat(pass(other, new FeatureLevel(20, 21))).isEqualTo(WHOLE);
  }

  @Test
  void aFrameFromBeforeTheRiseIsStillReadAndLowersNothing() {
    other.raise(20);
    upgraded.raise(21);

    assertThat(pass(other, upgraded)).isEqualTo(new Greeting("a", null, "c"));
    assertThat(upgraded.current()).isEqualTo(21);
  }

  @Test
  void aNodeThatSkippedAReleaseRaisesNobody() {
    var tooNew = new FeatureLevel(21, 22);

    pass(tooNew, upgraded);

    assertThat(upgraded.current()).isEqualTo(20);
    assertThatThrownBy(() -> pass(tooNew, old)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aNodeThatRestartsAmongThoseOfTheNextReleaseIsToldTheLevel() {
    upgraded.raise(20);
    var world = new SimWorld(1);
    SimNode restarted = world.boot(new Address("old", 1));
    Address peer = world.boot(new Address("upgraded", 1)).calls().self();
    restarted.listen(
        FeatureLevel.Notice.class,
        restarted,
        (_, notice) -> old.read(new ByteReader(upgraded.encode(notice))));

    restarted.send(peer, pass(old, upgraded));
    world.runFor(Duration.ofSeconds(1));

    assertThat(pass(old, upgraded)).isEqualTo(new Greeting("a", null, "c"));
  }

  @Test
  void anOldReleaseInARaisedClusterEndsAndSaysWhy() throws InterruptedException {
    upgraded.raise(21);
    var first = new CompletableFuture<Throwable>();

    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, failure) -> first.complete(failure))
        .start(() -> pass(upgraded, old))
        .join();

    assertThat(first.resultNow())
        .hasMessageContaining("level 21, and this release speaks none above 20");
  }

  sealed interface Before {
    record Name(int value) implements Before {}
  }

  sealed interface After {
    @Tag("FeatureLevelTest$Before$Name")
    record Renamed(int value) implements After {}
  }

  @Test
  void aTagKeepsARenamedRecordsBytes() {
    assertThat(Codec.of(After.class).encode(new After.Renamed(1)))
        .isEqualTo(Codec.of(Before.class).encode(new Before.Name(1)));
    assertThat(Codec.of(Object.class).encode(new After.Renamed(1)))
        .isEqualTo(Codec.of(Object.class).encode(new Before.Name(1)));
  }

  private static Message pass(FeatureLevel from, FeatureLevel to) {
    return to.read(new ByteReader(from.encode(WHOLE)));
  }
}
