package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes to a map, as one leader makes them. Token 0 signs nothing, as below level 17. */
record MapChanges(long token) {
  static final MapChanges UNSIGNED = new MapChanges(0);

  static ClusterMap startAt(int level) {
    ClusterMap example = FirstAssignment.example(3, 2, 3, 1);
    return UNSIGNED.after(example, example.raising(level));
  }

  ClusterMap after(ClusterMap map, Command command) {
    var state = new MapState(3, MapState.Snapshot.of(map));
    List<Command> batch =
        token == 0 ? List.of(command) : List.of(command, new Command.Sign(token, false));
    assertThat(state.apply(batch).outcomes()).allMatch(Outcome.Applied.class::isInstance);
    return state.map();
  }

  ClusterMap set(ClusterMap map, String key, @Nullable String value) {
    return after(map, new Command.SetEntry(key, map.registry().get(key), value));
  }

  ClusterMap grow(ClusterMap map, String field, String type) {
    IndexInfo index = map.indexes().getFirst();
    return define(
        map,
        index,
        definition -> {
          definition.withObject("/mappings/properties").putObject(field).put("type", type);
          definition.withObject("/added").put(field, index.mappingVersion() + 1);
        });
  }

  ClusterMap configure(ClusterMap map, String setting, int value) {
    return define(
        map, map.indexes().getFirst(), it -> it.withObject("/settings").put(setting, value));
  }

  /** Makes that the only alias of the first index. */
  ClusterMap alias(ClusterMap map, String name) {
    return define(map, map.indexes().getFirst(), it -> it.putObject("aliases").putObject(name));
  }

  /** Gives the alias {@code jobs} to the index of that name alone. */
  ClusterMap move(ClusterMap map, String to) {
    ClusterMap moved = map;
    for (IndexInfo index : map.indexes()) {
      var aliases = StrictJson.stored(index.name().equals(to) ? "{\"jobs\": {}}" : "{}");
      moved = define(moved, index, it -> it.set("aliases", aliases));
    }
    return moved;
  }

  ClusterMap create(ClusterMap map, String name, String aliases) {
    var index =
        new Command.ChangeIndexes.NewIndex(
            name, "{\"mappings\":{},\"aliases\":" + aliases + "}", 1);
    var expected = IndexInfo.mappingVersions(map.indexes());
    return after(map, new Command.ChangeIndexes(1, expected, index, Map.of(), List.of()));
  }

  /** The definitions are made by hand, so that their text is the same in every release. */
  private ClusterMap define(ClusterMap map, IndexInfo index, Consumer<ObjectNode> change) {
    ObjectNode definition = StrictJson.stored(index.definition()).deepCopy();
    change.accept(definition);
    return after(
        map, new Command.UpdateIndex(index.id(), index.mappingVersion(), definition.toString()));
  }
}
