package io.evenkeel.rest.search;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.parse.Expansions;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.statistics.Extract;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * All that a scroll's next page needs. The client holds it, but for a {@linkplain ScrollIds large
 * search}, so any router can serve that page, and can serve it again. It grants nothing that the
 * client could not ask for in a search: a scope is never in it, but comes with each request, so a
 * change of scope holds from the next page.
 *
 * @param edition the index's, at the first page
 * @param reading the index's {@link CursorWeights#reading}, at the first page
 * @param mappingVersion the index's, at the first page
 * @param meaning the search's {@link MatchPages#meaningIn meaning} under that mapping
 * @param weights the {@link Extract} that every page is weighed by, or null if no term's weight
 *     matters, or for a point in time
 * @param body the search, with a sort that ends in the id. It is empty for a point in time
 * @param aliases the index's at the first page, if the search asks for them
 * @param expansions what its words stood for at the first page
 * @param filter that of the alias that the first page came through
 * @param shownSorts how many of its sort fields the client asked for
 * @param total that of the first page, or 0 for a point in time
 * @param after the {@linkplain PinnedCursor#place cursor}, with its view
 */
record ScrollId(
    String index,
    long indexId,
    int edition,
    int reading,
    int mappingVersion,
    long meaning,
    byte @Nullable [] weights,
    long nowMillis,
    String body,
    Map<String, String> parameters,
    List<String> aliases,
    List<Expansions.Known> expansions,
    @Nullable String filter,
    int shownSorts,
    long total,
    @Nullable String after) {
  private static final Codec<ScrollId> CODEC = Codec.of(ScrollId.class);

  /** Room for the longest search, however badly it compresses. */
  static final int MAX_BYTES = 2 * SearchParser.MAX_BODY_BYTES;

  ScrollId {
    parameters = new TreeMap<>(parameters); // One search always has the same bytes.
  }

  ScrollId next(long newTotal, @Nullable String newAfter) {
    return new ScrollId(
        index,
        indexId,
        edition,
        reading,
        mappingVersion,
        meaning,
        weights,
        nowMillis,
        body,
        parameters,
        aliases,
        expansions,
        filter,
        shownSorts,
        newTotal,
        newAfter);
  }

  /** Only what {@link #next} changes. */
  ScrollId place() {
    return new ScrollId(
        "", 0, 0, 0, 0, 0, null, 0, "", Map.of(), List.of(), List.of(), null, 0, total, after);
  }

  @Nullable Statistics statistics() {
    try {
      return weights == null ? null : Extract.read(weights);
    } catch (MalformedException _) {
      throw unreadable();
    }
  }

  /** That of a point in time, which has no search of its own. */
  static ScrollId ofPointInTime(OpenIndex index, long nowMillis, String place) {
    return new ScrollId(
        index.name(),
        index.id(),
        index.schema().edition(),
        CursorWeights.reading(index.schema()),
        index.info().mappingVersion(),
        0,
        null,
        nowMillis,
        "",
        Map.of(),
        List.of(),
        List.of(),
        index.filter() == null ? null : index.filter().toString(),
        0,
        0,
        place);
  }

  static ApiException unreadable() {
    return ApiException.badRequest("Cannot parse scroll id");
  }

  String encode() {
    try (InputStream packed =
        new DeflaterInputStream(new ByteArrayInputStream(CODEC.encode(this)))) {
      return Base64.getUrlEncoder().withoutPadding().encodeToString(packed.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws a 400 for any text that {@link #encode} did not make. */
  static ScrollId decode(String text) {
    try (InputStream plain =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getUrlDecoder().decode(text)))) {
      return CODEC.decode(plain.readNBytes(MAX_BYTES));
    } catch (IOException | IllegalArgumentException | MalformedException _) {
      throw unreadable();
    }
  }
}
