package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index as of one version of the map, with its mapping parsed.
 *
 * @param filter the query that narrows its searches, if it was selected through filtered aliases
 * @param fence null unless it is seen by a user who may not see all of it
 */
public record OpenIndex(
    IndexInfo info, Schema schema, @Nullable JsonNode filter, @Nullable Fence fence) {
  public OpenIndex(IndexInfo info, Schema schema) {
    this(info, schema, null, null);
  }

  public OpenIndex withFilter(@Nullable JsonNode other) {
    return other == null && filter == null ? this : new OpenIndex(info, schema, other, fence);
  }

  /** The same index through any of several names. One without a filter shows all of it. */
  static OpenIndex throughAny(List<OpenIndex> ways) {
    List<JsonNode> filters = ways.stream().flatMap(way -> Stream.ofNullable(way.filter)).toList();
    ObjectNode any = Json.object();
    any.putObject("bool").putArray("should").addAll(filters.stream().distinct().toList());
    return ways.size() == 1
        ? ways.getFirst()
        : ways.getFirst().withFilter(filters.size() < ways.size() ? null : any);
  }

  static OpenIndex of(IndexInfo info) {
    return new OpenIndex(info, Schema.parse(info.definition()));
  }

  public long id() {
    return info.id();
  }

  public String name() {
    return info.name();
  }

  /** False while it is {@linkplain RestoredIndexes being restored}. */
  public boolean isWhole() {
    return schema.restore() == null;
  }

  public static List<String> names(List<OpenIndex> indexes) {
    return indexes.stream().map(OpenIndex::name).toList();
  }

  /** Differs from that of every other index that the cluster has held. */
  public String uuid() {
    return Long.toString(info.createdMillis(), Character.MAX_RADIX) + "-" + info.id();
  }

  /** The next definition, with more mappings. */
  String withMappings(JsonNode mappings) {
    return schema.changed().withMappings(mappings, info.mappingVersion() + 1);
  }
}
