package io.evenkeel.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router gets the very version that a search found, from its cache or from any member. */
class FetchedVersionsTest {
  private final Rig rig = new Rig();
  private final Wanted one = put("one");
  private int asked;

  record FirstBytes(int count) implements Excerpt {
    @Override
    public byte[] apply(byte[] source) {
      return Arrays.copyOf(source, count);
    }
  }

  /** Shows how many sources it has been applied to, so that a second read would differ. */
  record Numbered(String mark) implements Excerpt {
    static final AtomicInteger APPLIED = new AtomicInteger();

    @Override
    public byte[] apply(byte[] source) {
      return (mark + APPLIED.incrementAndGet() + new String(source, UTF_8)).getBytes(UTF_8);
    }
  }

  @BeforeEach
  void countReads() {
    Codec.accept(FirstBytes.class);
    rig.world.filter((_, _, message) -> message instanceof ReadIds && ++asked < 0);
  }

  private Wanted put(String text) {
    WriteResult.Written written = rig.put("a", text);
    return new Wanted("a", written.term(), written.seqNo());
  }

  private String fetch(Wanted version, Excerpt excerpt) {
    return fetch(rig.router, version, excerpt);
  }

  private String fetch(DocumentClient router, Wanted version, Excerpt excerpt) {
    var read =
        router.fetch(
            rig.indexId(),
            List.of(version),
            excerpt,
            Duration.ofMillis(300),
            Duration.ofMillis(300),
            null);
    return Rig.text(rig.await(read).getFirst());
  }

  private String fetch(Wanted version) {
    return fetch(version, Excerpt.WHOLE);
  }

  @Test
  void aVersionIsAskedForOnce() {
    assertThat(List.of(fetch(one), fetch(one), fetch(one))).containsOnly("one");
    assertThat(asked).isOne();
  }

  @Test
  void aServerReadsAnExcerptOnceForAllRouters() {
    Codec.accept(Numbered.class);
    Numbered.APPLIED.set(0);

    assertThat(fetch(rig.router, one, new Numbered("a"))).isEqualTo("a1one");
    assertThat(fetch(rig.otherRouter, one, new Numbered("a"))).isEqualTo("a1one");
    assertThat(asked).isEqualTo(2);
    assertThat(fetch(rig.otherRouter, one, new Numbered("b"))).isEqualTo("b2one");
    assertThat(fetch(rig.router, put("two"), new Numbered("b"))).isEqualTo("b3two");
    assertThat(fetch(rig.router, one, new Numbered("b"))).isEqualTo("b4one");
  }

  @Test
  void aSmallPageAsksOnlyForItsGapsAndThenNeedsNoTurnOfTheLoop() {
    List<String> ids = rig.load("id", 10);
    rig.await(fetchWithASecondsPatience(List.of(ids.get(0), ids.get(4), ids.get(9))));
    List<String> askedFor = new ArrayList<>();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof ReadIds read) {
            read.ids().forEach(wanted -> askedFor.add(wanted.id()));
          }
          return false;
        });
    List<String> texts = ids.stream().map(id -> id.repeat(20)).toList();

    assertThat(rig.await(fetchWithASecondsPatience(ids))).map(Rig::text).isEqualTo(texts);
    assertThat(askedFor)
        .containsOnly(IntStream.of(1, 2, 3, 5, 6, 7, 8).mapToObj(ids::get).toArray(String[]::new));
    assertThat(fetchWithASecondsPatience(ids).getNow(List.of())).map(Rig::text).isEqualTo(texts);
  }

  @Test
  void aPageOfManyRoundsComesWholeFromTheCacheAndTheMembers() {
    List<String> ids = rig.load("id", 1500);
    List<Wanted> versions = ids.stream().map(id -> versionOf(rig.stored(0, id))).toList();
    for (int size : List.of(900, 1500, 1500)) {
      asked = 0;
      var read =
          rig.router.fetch(
              rig.indexId(),
              versions.subList(0, size),
              Excerpt.WHOLE,
              Duration.ofSeconds(1),
              Duration.ofSeconds(1),
              null);
      assertThat(rig.await(read))
          .map(Rig::text)
          .isEqualTo(ids.stream().limit(size).map(id -> id.repeat(20)).toList());
    }
    assertThat(asked).as("a few share a place in the cache").isLessThan(5);
  }

  private CompletableFuture<List<ReadResult>> fetchWithASecondsPatience(List<String> ids) {
    List<Wanted> versions = ids.stream().map(id -> versionOf(rig.stored(0, id))).toList();
    return rig.router.fetch(
        rig.indexId(),
        versions,
        Excerpt.WHOLE,
        Duration.ofSeconds(1),
        Duration.ofSeconds(30),
        null);
  }

  @Test
  void aPageThatKeepsComingIsNotCutShort() {
    List<String> ids = rig.load("id", 4000);
    rig.world.weather(new SimWorld.Weather(Duration.ofMillis(150), 0, Duration.ZERO, 0, 0));

    assertThat(rig.await(fetchWithASecondsPatience(ids)))
        .filteredOn(ReadResult.Found.class::isInstance)
        .size()
        .isEqualTo(ids.size());
  }

  @Test
  void aPageWaitsItsTurnAtServersThatAnswerOthers() {
    List<String> ids = rig.load("id", 300);
    IntStream.range(0, 3)
        .forEach(server -> rig.world.holdBulk(rig.address(server), Duration.ofSeconds(3)));
    var page = fetchWithASecondsPatience(ids);
    while (!page.isDone()) {
      rig.get("a");
      rig.run(0.1);
    }

    assertThat(page.join())
        .filteredOn(ReadResult.Found.class::isInstance)
        .size()
        .isEqualTo(ids.size());
  }

  @Test
  void aPageThatNobodyAnswersEndsWithItsPatience() {
    List<String> ids = rig.load("id", 300);
    rig.world.filter((_, _, message) -> message instanceof ReadIds);
    var page = fetchWithASecondsPatience(ids);
    rig.run(1.1);

    assertThat(page).isDone();
    assertThat(page.join()).containsOnly(ReadResult.UNCONFIRMED);
  }

  @Test
  void anIdThatTheLastMemberRefusesLateIsNamedOnceInEachMessage() {
    List.of(rig.follower(0), rig.follower(1)).forEach(rig::kill);
    rig.run(20);
    List<Integer> sizes = new ArrayList<>();
    rig.world.filter(
        (from, _, message) -> {
          if (message instanceof ReadIds read) {
            rig.world.queue(from, Duration.ofMillis(300));
            sizes.add(read.ids().size());
          }
          return false;
        });
    rig.kill(rig.leader());
    Duration patience = Duration.ofSeconds(5);
    var page =
        rig.router.fetch(rig.indexId(), List.of(one), Excerpt.WHOLE, patience, patience, null);

    assertThat(rig.await(page)).containsOnly(ReadResult.UNCONFIRMED);
    assertThat(sizes).hasSizeGreaterThan(3).containsOnly(1);
  }

  private static Wanted versionOf(Listing listing) {
    return new Wanted(listing.id(), listing.term(), listing.seqNo());
  }

  @Test
  void aCachedVersionStandsInForNoOtherNorForAGet() {
    fetch(one);
    Wanted two = put("two");
    assertThat(rig.get("a")).isEqualTo("two");
    assertThat(fetch(new Wanted("a", one.term() + 1, one.seqNo()))).isEqualTo("two");
    assertThat(fetch(two)).isEqualTo("two");
    assertThat(fetch(one)).isEqualTo("one");
  }

  @Test
  void anExcerptIsCutByTheServerAndNeverStandsInForAnother() {
    var start = new FirstBytes(2);
    assertThat(
            List.of(
                fetch(one, start), fetch(one, start), fetch(one, new FirstBytes(1)), fetch(one)))
        .containsExactly("on", "on", "o", "one");
    assertThat(asked).isEqualTo(3);
  }

  @Test
  void moreExcerptsThanAreRememberedAreStillToldApart() {
    for (int i = 0; i < 200; i++) {
      assertThat(fetch(one, new FirstBytes(i % 100))).hasSize(i % 100);
    }
  }

  @Test
  void aListingOfADeletedIndexIsNotShownInTheNext() {
    fetch(one);
    rig.coordinator.apply(new Command.DeleteIndex(rig.indexId()));
    rig.createIndex();
    assertThat(fetch(one)).isEqualTo("absent");
  }

  @Test
  void replacedVersionsAreKeptForAWhileByEveryMemberAndThenTheNewestIsRead() {
    Wanted two = put("two");
    rig.delete("a", Condition.NONE);
    rig.kill(rig.leader());
    rig.run(25);
    assertThat(List.of(fetch(one), fetch(two))).containsExactly("one", "two");

    rig.run(6);
    assertThat(fetch(one)).isEqualTo("absent");
  }

  @Test
  void aMemberGivesAVersionThatItHasYetToApply() {
    int leader = rig.leader();
    rig.world.filter(
        (_, _, message) ->
            message instanceof Progress progress && progress.applied() == progress.durable());
    rig.send(rig.op("a", "two"));
    rig.run(0.05);
    Wanted two = versionOf(rig.stored(rig.follower(0), "a"));
    assertThat(versionOf(rig.stored(leader, "a"))).isEqualTo(one);
    rig.kill(rig.follower(0));
    rig.kill(rig.follower(1));

    assertThat(fetch(two)).isEqualTo("two");
  }

  @Test
  void aVersionNeedsNoLeaseThoughAGetDoes() {
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    rig.kill(rig.follower(0));
    rig.kill(rig.follower(1));
    rig.run(3);
    assertThat(fetch(one)).isEqualTo("one");
    assertThat(rig.get("a")).isEqualTo("unconfirmed");
  }
}
