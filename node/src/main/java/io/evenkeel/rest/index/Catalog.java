package io.evenkeel.rest.index;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The indexes of one version of the map, by name and by alias. Immutable. */
public final class Catalog {
  static final Catalog EMPTY = new Catalog(List.of());

  private final List<IndexInfo> infos;
  private final SortedMap<String, OpenIndex> byName = new TreeMap<>();
  private final LongObjectHashMap<OpenIndex> byId = new LongObjectHashMap<>();

  /** What each name and each alias stands for, in order of name. */
  private final Map<String, List<OpenIndex>> meanings = new HashMap<>();

  private final Map<String, List<OpenIndex>> filtered = new HashMap<>();

  /** Why a name may not be used, or null if it may. */
  private final Function<String, @Nullable ApiException> refusals;

  Catalog(List<IndexInfo> infos) {
    this(infos, infos.stream().map(OpenIndex::of).toList(), _ -> null);
  }

  /** One that has only some of the map's indexes. */
  Catalog(
      List<IndexInfo> infos,
      List<OpenIndex> seen,
      Function<String, @Nullable ApiException> refusals) {
    this.infos = infos;
    this.refusals = refusals;
    for (OpenIndex index : seen) {
      byName.put(index.name(), index);
      byId.put(index.id(), index);
    }
    for (OpenIndex index : byName.values()) {
      if (refusals.apply(index.name()) == null) {
        meanings.put(index.name(), List.of(index));
      }
      index
          .schema()
          .aliases()
          .forEachEntry(
              (alias, _) ->
                  meanings.merge(
                      alias,
                      List.of(index),
                      (some, more) -> Stream.concat(some.stream(), more.stream()).toList()));
    }
    meanings.forEach(
        (name, indexes) ->
            filtered.put(
                name,
                indexes.stream()
                    .map(index -> index.withFilter(index.schema().aliasOptions(name).get("filter")))
                    .toList()));
  }

  List<IndexInfo> infos() {
    return infos;
  }

  /** In order of name. */
  Collection<OpenIndex> all() {
    return byName.values();
  }

  /** The index whose own name that is. */
  @Nullable OpenIndex index(String name) {
    return byName.get(name);
  }

  public @Nullable OpenIndex index(long id) {
    return byId.get(id);
  }

  /** The indexes that have that name or alias. */
  public List<OpenIndex> resolve(String name) {
    return meanings.getOrDefault(name, List.of());
  }

  /** The same, each with the filter that the alias has there. */
  List<OpenIndex> searched(String name) {
    return filtered.getOrDefault(name, List.of());
  }

  /** Every name and alias. */
  Set<String> names() {
    return meanings.keySet();
  }

  /** The one index that a read by id of that name goes to, or null if there is no such one. */
  @Nullable OpenIndex toRead(String name) {
    List<OpenIndex> found = resolve(name);
    return found.size() == 1 && isUsable(found.getFirst()) ? found.getFirst() : null;
  }

  /** The index that writes to that name go to, or null if there is none. */
  public @Nullable OpenIndex toWrite(String name) {
    List<OpenIndex> found = resolve(name);
    for (OpenIndex index : found) {
      if (index.schema().aliasOptions(name).path("is_write_index").asBoolean(found.size() == 1)) {
        return isUsable(index) ? index : null;
      }
    }
    return null;
  }

  private static boolean isUsable(OpenIndex index) {
    return index.isWhole() && !UnreadableIndexes.includes(index);
  }

  /** Why the user may not use the name, whether or not it exists. Null if it may. */
  @Nullable ApiException refusal(String name) {
    return refusals.apply(name);
  }

  /** Throws the {@link #refusal} of any of these that is a name, and no pattern or exclusion. */
  public void requireAllowed(List<String> parts) {
    for (String part : parts) {
      ApiException refusal =
          part.indexOf('*') >= 0 || part.startsWith("-") || part.equals("_all") || part.isBlank()
              ? null
              : refusal(part);
      if (refusal != null) {
        throw refusal;
      }
    }
  }

  /** Why a name stands for no index that can be used. */
  ApiException absent(String name) {
    ApiException refusal = refusal(name);
    if (refusal != null) {
      return refusal;
    }
    for (OpenIndex index : resolve(name)) {
      if (UnreadableIndexes.includes(index)) {
        return UnreadableIndexes.refusal(index);
      }
    }
    return RestoredIndexes.awaiting(name, this)
        .map(RestoredIndexes::refusal)
        .orElseGet(() -> ApiException.noSuchIndex(name));
  }

  /** Why {@link #toRead} gives none. */
  ApiException unreadable(String name) {
    return resolve(name).stream().noneMatch(Catalog::isUsable)
        ? absent(name)
        : ApiException.badRequest(
            "alias [%s] has more than one index associated with it %s, can't execute a single index op"
                .formatted(name, OpenIndex.names(resolve(name))));
  }

  /** Why {@link #toWrite} gives none. */
  ApiException unwritable(String name) {
    return resolve(name).stream().noneMatch(Catalog::isUsable)
        ? absent(name)
        : ApiException.badRequest(
            "no write index is defined for alias ["
                + name
                + "]. The write index may be explicitly disabled using is_write_index=false or the alias points to multiple indices without one being designated as a write index");
  }
}
