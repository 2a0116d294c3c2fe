package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.schema.Schema.Checked;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.SourceWalker;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Reads listings' sources by a schema, with none of its fields hidden. */
public final class Sources {
  /** A server of an earlier level makes a value of each dotted key by itself. */
  private static final int GATHERED_LEVEL = 18;

  private final Schema schema;

  Sources(Schema schema) {
    this.schema = schema;
  }

  /**
   * Checks a listing as a rebuild reads a stored one: what does not fit is left out, and no field
   * is added. Throws a 400 only if a server of an earlier release might lack the stack to read it.
   *
   * @param featureLevel the cluster's, which says whether it may have such a server
   */
  public Checked checkLeniently(byte[] source, int featureLevel) {
    ValueCollector values =
        read(
            source,
            Integer.MAX_VALUE,
            false,
            featureLevel < Budget.COUNTED_DEPTH_LEVEL
                ? Budget.For.RESTORED_IN_AN_UPGRADE
                : Budget.For.STORED_LISTING,
            ValueCollector::new,
            ListingReader.IGNORE);
    return new Checked(values.finish().words(schema.wordSpace()).hashes(), new byte[0], null);
  }

  /**
   * Throws a 400 if a server of an earlier release may index this valid listing, and its own
   * routers would refuse it: one with a point in dotted keys.
   *
   * @param featureLevel the cluster's, which says whether it may have such a server
   */
  public void requireReadableAt(int featureLevel, byte[] source) {
    if (featureLevel >= GATHERED_LEVEL) {
      return;
    }
    SourceWalker.walk(
        parseSource(source),
        "",
        slot -> {
          int dot = slot.path().lastIndexOf('.');
          boolean isPart = FieldNames.of(slot.key()).contains(".");
          Mapped.Leaf field = isPart ? schema.field(slot.path().substring(0, dot)) : null;
          if (field != null && field.type() instanceof FieldType.Geo && !field.ignoreMalformed()) {
            throw ApiException.badRequest(
                "[%s] can be given as dotted keys only once every node is upgraded"
                    .formatted(field.path()));
          }
          return true;
        });
  }

  /** As {@link Schema#analyse}, but only of the fields whose paths pass a test. */
  public AnalysedListing analyse(byte[] source, int mappingVersion, Predicate<String> paths) {
    return read(source, mappingVersion, false, () -> new ValueCollector(paths)).finish();
  }

  /** What holds a listing's nested objects. Its own values are left unread. */
  public NestedObject nestedObjects(byte[] source, int mappingVersion) {
    class Children implements ValueSink {
      final ValueCollector listing = new ValueCollector();

      @Override
      public ValueSink child(String path, JsonNode object) {
        return listing.child(path, object);
      }
    }
    return read(source, mappingVersion, false, Children::new).listing.finishWithSources();
  }

  /** The hashes of a checked listing's placement words, in all {@link Schema#counted} editions. */
  public long[] wordHashes(byte[] source, int mappingVersion) {
    return wordHashes(schema.analyse(source, mappingVersion), source, mappingVersion);
  }

  /** The same, given this edition's analysis of it. */
  public long[] wordHashes(AnalysedListing analysed, byte[] source, int mappingVersion) {
    long[] own = analysed.words(schema.wordSpace()).hashes();
    return schema.counted().size() == 1
        ? own
        : both(own, schema.counted().getLast().sources().wordHashes(source, mappingVersion));
  }

  static long[] both(long[] first, long[] second) {
    return LongStream.concat(LongStream.of(first), LongStream.of(second)).toArray();
  }

  /** The strings that a listing gives to some text and keyword fields, copies included. */
  public Map<String, List<String>> strings(byte[] source, Predicate<String> paths) {
    class Strings implements ValueSink {
      final Map<String, List<String>> byField = new HashMap<>();

      @Override
      public void read(Mapped.Leaf field, JsonNode value) {
        if (paths.test(field.path())
            && (!(field.type() instanceof FieldType.Keyword type)
                || value.asText().length() <= type.ignoreAbove())) {
          byField
              .computeIfAbsent(field.path(), _ -> new ArrayList<>())
              .add(Surrogates.mended(value.asText()));
        }
      }
    }
    return read(source, Integer.MAX_VALUE, false, Strings::new).byField;
  }

  /** Reads a listing into a new sink, within a budget of its own. */
  <S extends ValueSink> S read(byte[] source, int version, boolean strict, Supplier<S> sinks) {
    Budget.For purpose = strict ? Budget.For.LISTING : Budget.For.STORED_LISTING;
    return read(source, version, strict, purpose, sinks, ListingReader.IGNORE);
  }

  <S extends ValueSink> S read(
      byte[] source,
      int version,
      boolean strict,
      Budget.For purpose,
      Supplier<S> sinks,
      ListingReader.UnknownFields unknown) {
    return within(
        purpose,
        () -> {
          S sink = sinks.get();
          new ListingReader(schema, version, strict, sink, unknown)
              .read(schema.root(), parseSource(source));
          return sink;
        });
  }

  /** It waits for the analyzers first, so as to hold no turn that other indexes' listings need. */
  <T> T within(Budget.For purpose, Supplier<T> work) {
    schema.analyzers().awaitBuilt();
    return Budget.run(purpose, work);
  }

  /** It is called within the budget's work, so that whoever waits for a turn holds no tree. */
  static JsonNode parseSource(byte[] source) {
    Budget.current().holdTree(source.length);
    return StrictJson.object(source, MappingParser.ERROR);
  }
}
