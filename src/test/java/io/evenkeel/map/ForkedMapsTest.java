package io.evenkeel.map;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two maps that have both gone on from one. */
class ForkedMapsTest {
  private static final ClusterMap EXAMPLE = FirstAssignment.example(3, 2, 3, 1);
  private static final ClusterMap START = after(EXAMPLE, EXAMPLE.raising(16));

  private static ClusterMap after(ClusterMap map, Command command) {
    var state = new MapState(3, MapState.Snapshot.of(map));
    assertThat(state.apply(List.of(command)).outcomes())
        .allMatch(Outcome.Applied.class::isInstance);
    return state.map();
  }

  private static ClusterMap set(ClusterMap map, String key, @Nullable String value) {
    return after(map, new Command.SetEntry(key, map.registry().get(key), value));
  }

  private static ClusterMap grow(ClusterMap map, String field) {
    return grow(map, field, "keyword");
  }

  private static ClusterMap grow(ClusterMap map, String field, String type) {
    IndexInfo index = map.indexes().getFirst();
    var added =
        StrictJson.stored("{\"properties\": {\"%s\": {\"type\": \"%s\"}}}".formatted(field, type));
    String grown = Schema.parse(index.definition()).withMappings(added, index.mappingVersion() + 1);
    return after(map, new Command.UpdateIndex(index.id(), index.mappingVersion(), grown));
  }

  private static List<ClusterMap> merges(ClusterMap one, ClusterMap other) {
    assertThat(MapMerger.covers(one.withVersion(1_000), other)).isFalse();
    assertThat(MapMerger.covers(other.withVersion(1_000), one)).isFalse();
    List<ClusterMap> merges = List.of(MapMerger.merge(one, other), MapMerger.merge(other, one));
    assertThat(merges)
        .allMatch(each -> MapMerger.covers(each, one) && MapMerger.covers(each, other));
    return merges;
  }

  @Test
  void aMappingThatBothChangedLosesNoField() {
    ClusterMap base = withAnIndex();
    ClusterMap lost = grow(base, "job.pay");
    byte[] listing = "{\"job\": {\"pay\": \"high\"}}".getBytes(UTF_8);

    for (ClusterMap merged : merges(lost, grow(grow(base, "job.city"), "zip"))) {
      Schema schema = Schema.parse(merged.indexes().getFirst().definition());
      assertThat(List.of("job.pay", "job.city", "zip")).allMatch(schema::has);
      assertThat(schema.wordHashes(listing, 2)).containsExactly(schema.keyOf("job.pay=high"));
    }
  }

  @Test
  @KnownBug(value = "k8-rare-losses", failsAt = "the other side's words")
  void aFieldThatTheyGaveDifferentTypesLosesNoValue() {
    ClusterMap base = withAnIndex();
    byte[] listing = "{\"pay\": \"high\"}".getBytes(UTF_8);

    ClusterMap merged = MapMerger.merge(grow(base, "pay"), grow(grow(base, "pay", "long"), "zip"));

    Schema schema = Schema.parse(merged.indexes().getFirst().definition());
    assertThat(schema.wordHashes(listing, 2)).as("the other side's words").isNotEmpty();
  }

  @Test
  void eachSidesAdditionsAndRemovalsHold() {
    ClusterMap base =
        after(
            set(set(START, "a", "1"), "b", "1"),
            new Command.ChangePins(List.of("cook"), List.of()));
    ClusterMap one =
        after(
            set(set(base, "a", null), "c", "1"),
            new Command.ChangePins(List.of("nurse"), List.of("cook")));
    ClusterMap other =
        after(set(base, "b", "2"), new Command.ChangePins(List.of("driver"), List.of()));

    for (ClusterMap merged : merges(one, other)) {
      assertThat(merged.registry()).doesNotContainKey("a").containsEntry("b", "2").containsKey("c");
      assertThat(merged.pinnedWords()).containsExactly("driver", "nurse");
    }
  }

  @Test
  void aMapCoversAllItsAncestorsThoughItForgetsOldRemovals() {
    var random = new Random(1);
    var maps = new ArrayList<>(List.of(START));
    for (int i = 0; i < 2_000; i++) {
      maps.add(set(maps.getLast(), "job-" + i, "running"));
      maps.add(set(maps.getLast(), "job-" + (i - 5), null));
      maps.add(
          set(
              maps.getLast(),
              "template-" + random.nextInt(50),
              random.nextBoolean() ? null : "v" + i));
    }

    assertThat(maps).allMatch(each -> MapMerger.covers(maps.getLast(), each));
    assertThat(maps.getLast().registry().toString().length()).isLessThan(8_000);
  }

  @Test
  @KnownBug(value = "declared-lost-behind-a-complete-partition", failsAt = "the merged entries")
  void manyRemovalsOnOneSideUndoNothingOfTheOther() {
    ClusterMap busy = START;
    for (int i = 0; i < 300; i++) {
      busy = set(set(busy, "job-" + i, "running"), "job-" + i, null);
    }

    ClusterMap merged = MapMerger.merge(busy, set(START, "template", "1"));

    assertThat(merged.registry()).as("the merged entries").containsKey("template");
  }

  @Test
  void bothSidesAliasesAreKept() {
    ClusterMap base = withAnIndex();

    ClusterMap merged = MapMerger.merge(alias(base, "near"), alias(base, "far"));

    assertThat(Schema.parse(merged.indexes().getFirst().definition()).aliasNames())
        .as("the merged aliases")
        .contains("near", "far");
  }

  @Test
  void aRemovedAliasStaysRemovedAndEachSidesSettingsHold() {
    ClusterMap base = alias(withAnIndex(), "old");
    ClusterMap one = configure(alias(base, "new"), "{\"max_result_window\": 7}");
    ClusterMap other =
        configure(grow(grow(base, "zip"), "pay"), "{\"search.default_pipeline\": \"clean\"}");

    for (ClusterMap merged : merges(one, other)) {
      String definition = merged.indexes().getFirst().definition();
      assertThat(Schema.parse(definition).aliasNames()).containsExactly("new");
      assertThat(definition).contains("max_result_window", "clean", "zip");
    }
  }

  @Test
  void aMapCoversAllItsAncestorsThoughItForgetsOldChangesOfAliases() {
    var random = new Random(1);
    var maps = new ArrayList<>(List.of(withAnIndex()));
    for (int i = 0; i < 1_000; i++) {
      maps.add(alias(maps.getLast(), "alias-" + random.nextInt(500)));
    }

    assertThat(maps).allMatch(each -> MapMerger.covers(maps.getLast(), each));
    assertThat(maps.getLast().registry().toString().length()).isLessThan(8_000);
  }

  @Test
  void anAliasThatBothMovedNamesOneIndex() {
    ClusterMap base = create(create(create(START, "a", "{\"jobs\": {}}"), "b", "{}"), "c", "{}");
    ClusterMap other = move(base, "c");

    for (ClusterMap merged : merges(move(base, "b"), other)) {
      assertThat(namedByJobs(merged)).singleElement().isIn("b", "c");
      assertThat(namedByJobs(MapMerger.merge(merged, other))).isEqualTo(namedByJobs(merged));
    }
  }

  @Test
  void anAliasThatBothRolledOverHasOneWriteIndex() {
    ClusterMap base = create(START, "a", "{\"jobs\": {}}");
    String written = "{\"jobs\": {\"is_write_index\": true}}";
    ClusterMap later = create(set(base, "template", "1"), "c", written);

    for (ClusterMap merged : merges(create(base, "b", written), later)) {
      assertThat(namedByJobs(merged)).containsExactly("a", "c");
    }
  }

  @Test
  void eachSidesNewIndexStaysInASharedAlias() {
    String shared = "{\"jobs\": {}}";
    ClusterMap base = create(START, "a", shared);
    ClusterMap later = create(set(base, "template", "1"), "c", shared);

    for (ClusterMap merged : merges(create(base, "b", shared), later)) {
      assertThat(namedByJobs(merged)).containsExactly("a", "b", "c");
    }
  }

  @Test
  @KnownBug(value = "merge-drops-a-templates-alias", failsAt = "each side's first")
  void evenIfItIsTheFirst() {
    String shared = "{\"jobs\": {}}";
    ClusterMap later = create(set(START, "template", "1"), "c", shared);

    ClusterMap merged = MapMerger.merge(create(START, "b", shared), later);

    assertThat(namedByJobs(merged)).as("each side's first").containsExactly("b", "c");
  }

  private static List<String> namedByJobs(ClusterMap map) {
    return map.indexes().stream()
        .filter(index -> Schema.parse(index.definition()).aliases().has("jobs"))
        .map(IndexInfo::name)
        .toList();
  }

  private static ClusterMap move(ClusterMap map, String to) {
    ClusterMap moved = map;
    for (IndexInfo index : map.indexes()) {
      var aliases = StrictJson.newObject();
      if (index.name().equals(to)) {
        aliases.putObject("jobs");
      }
      String changed = Schema.parse(index.definition()).withAliases(aliases);
      moved = after(moved, new Command.UpdateIndex(index.id(), index.mappingVersion(), changed));
    }
    return moved;
  }

  private static ClusterMap create(ClusterMap map, String name, String aliases) {
    String definition =
        Schema.parse(Schema.define("{}".getBytes(UTF_8)))
            .withAliases(StrictJson.stored(aliases).deepCopy());
    var index = new Command.ChangeIndexes.NewIndex(name, definition, 1);
    var expected = IndexInfo.mappingVersions(map.indexes());
    return after(map, new Command.ChangeIndexes(1, expected, index, Map.of(), List.of()));
  }

  private static ClusterMap withAnIndex() {
    return after(START, new Command.CreateIndex("jobs", Schema.define("{}".getBytes(UTF_8)), 1, 1));
  }

  private static ClusterMap configure(ClusterMap map, String settings) {
    IndexInfo index = map.indexes().getFirst();
    String changed = Schema.parse(index.definition()).withSettings(StrictJson.stored(settings));
    return after(map, new Command.UpdateIndex(index.id(), index.mappingVersion(), changed));
  }

  private static ClusterMap alias(ClusterMap map, String name) {
    IndexInfo index = map.indexes().getFirst();
    var aliases = StrictJson.newObject();
    aliases.putObject(name);
    String changed = Schema.parse(index.definition()).withAliases(aliases);
    return after(map, new Command.UpdateIndex(index.id(), index.mappingVersion(), changed));
  }
}
