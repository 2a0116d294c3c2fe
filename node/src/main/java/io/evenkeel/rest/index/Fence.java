package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.http.Scope;
import io.evenkeel.index.Recheck;
import io.evenkeel.query.Extras;
import io.evenkeel.query.ScopeFilter;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.FieldsRead;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.query.render.Hiding;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What keeps a scoped user to its own listings and fields in one index. Every plan passes it on the
 * way to the servers, and every listing on the way back. So no query and no writer of a response
 * has to know of scopes. Thread-safe.
 */
public final class Fence {
  private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

  /** Those of no listings at all, under which every word weighs the same. */
  private record EvenWeights() implements TermStatistics {
    private static final long LISTINGS = 1_000;
    private static final long WORDS_IN_A_FIELD = 32;

    @Override
    public long docCount(String field) {
      return LISTINGS;
    }

    @Override
    public long sumTotalTermFreq(String field) {
      return LISTINGS * WORDS_IN_A_FIELD;
    }

    @Override
    public long docFreq(String field, String term) {
      return LISTINGS / 10;
    }

    @Override
    public Collection<String> terms(String field) {
      return List.of();
    }
  }

  private static final TermStatistics EVEN_WEIGHTS = new EvenWeights();

  /** One for each version, since a parsed search is reused only under the very same statistics. */
  private static final LoadingCache<TermStatistics, TermStatistics> SHARED_COUNTS =
      Caffeine.newBuilder()
          .weakKeys()
          .weakValues()
          .executor(Runnable::run)
          .build(TermStatistics.CountsOnly::new);

  private final Scope scope;
  private final OpenIndex whole;
  private final @Nullable JsonNode filter;
  private final Hiding hiding;
  private final InstantSource clock;
  private volatile @Nullable ScopeFilter parsed;
  private volatile @Nullable List<String> filtersOn;
  private volatile boolean warned;

  /** Takes the index as an admin sees it, and the filter that the user has there. */
  Fence(Scope scope, OpenIndex whole, @Nullable JsonNode filter, InstantSource clock) {
    this.scope = scope;
    this.whole = whole;
    this.filter = filter;
    this.clock = clock;
    hiding = new Hiding(whole.schema().hiddenBy(scope.hidden().stream().map(Glob::new).toList()));
  }

  public Scope scope() {
    return scope;
  }

  /** Whether some of the index's listings may be others'. */
  public boolean hasFilter() {
    return filter != null;
  }

  public List<Glob> hidden() {
    return hiding.patterns();
  }

  public Hiding hiding() {
    return hiding;
  }

  private Node filter() {
    return filterAt(clock.millis());
  }

  private Node filterAt(long millis) {
    if (filter == null) {
      return Node.ALL;
    }
    ScopeFilter last = parsed;
    if (last == null || (last.readsClock() && last.atMillis() != millis)) {
      try {
        last = ScopeFilter.parse(whole.name(), whole.schema(), filter, millis);
      } catch (ApiException e) {
        if (!warned) { // The reason may name a hidden field, so only the log has it.
          warned = true;
          LOG.warn("The filter of {} does not fit {}: {}", scope.user(), whole.name(), e.reason());
        }
        throw scope.refusal("has a filter that does not fit [" + whole.name() + "]");
      }
      parsed = last;
    }
    return last.matches();
  }

  /**
   * What its searches may weigh words by. Under a filter they name no term, which may be another's.
   */
  public TermStatistics statistics(TermStatistics ofWholeIndex) {
    if (filter == null || !scope.sharedScores()) {
      return filter == null ? ofWholeIndex : EVEN_WEIGHTS;
    }
    return SHARED_COUNTS.get(ofWholeIndex);
  }

  /** Whether a filter with a {@code now} has come to mean something else since that time. */
  public boolean hasMovedSince(long millis) {
    return !filterAt(millis).equals(filter());
  }

  /**
   * The search, with every plan in it kept to the listings that were the user's at its start, and
   * still are. The start alone will not do, since a client can make up a scroll's.
   */
  public SearchRequest around(SearchRequest search, long startMillis, int featureLevel) {
    if (filter == null) {
      return search;
    }
    Node atStart = filterAt(Math.min(startMillis, clock.millis()));
    Node present = filter();
    Node own = atStart.equals(present) ? present : Nodes.filtered(atStart, present);
    Extras extras = search.extras();
    return search
        .withPlan(
            !atStart.equals(present)
                    && featureLevel >= Node.InView.LEVEL
                    && search.plan().postFilter() instanceof Node.Pinned pinned
                ? aroundEachVersion(search.plan(), pinned, atStart, present)
                : around(search.plan(), own))
        .withExtras(
            extras == null
                ? null
                : extras.withPremises(
                    extras.premises().stream()
                        .map(
                            each ->
                                new Preliminaries.Premise(around(each.plan(), own), each.holds()))
                        .toList()));
  }

  /** A listing that was written since a view's start has one version for each of the filters. */
  private static Plan aroundEachVersion(Plan plan, Node.Pinned pinned, Node atStart, Node present) {
    Node written = Nodes.not(new Node.Before(pinned.view().start(), true));
    var then = new Node.InView(Nodes.filtered(plan.query(), atStart), pinned.filter());
    return around(plan, Nodes.filtered(present, Nodes.anyOf(List.of(atStart, written))))
        .withPostFilter(new Node.Pinned(pinned.view(), pinned.search(), then, pinned.byPosition()));
  }

  private static Plan around(Plan plan, Node own) {
    return new Plan(
        Nodes.filtered(plan.query(), own),
        plan.postFilter(),
        plan.sort(),
        plan.after(),
        plan.topN(),
        plan.scored(),
        plan.aggs().stream().map(each -> around(each, own)).toList());
  }

  /** A global aggregation, which is always outermost, is the only one to pass over the query. */
  private static AggPlan around(AggPlan plan, Node own) {
    if (!(plan instanceof AggPlan.Global(List<AggPlan> subs))) {
      return plan;
    }
    AggPlan.Filters narrowed =
        subs.size() == 1 && subs.getFirst() instanceof AggPlan.Filters given
            ? new AggPlan.Filters(
                given.filters().stream()
                    .map(each -> Nodes.unscored(Nodes.filtered(each, own)))
                    .toList(),
                given.subs())
            : new AggPlan.Filters(List.of(own), subs);
    return new AggPlan.Global(List.of(narrowed));
  }

  /** The result of a search that was made {@link #around}, without the hidden fields. */
  public SearchResult shown(SearchResult result) {
    if (hidden().isEmpty()) {
      return result;
    }
    var inner = new HashMap<>(result.inner().listings());
    inner.replaceAll((_, listing) -> withoutHidden(listing));
    SourceFilter asked = result.request().source();
    return result
        .withPage(Lists.map(result.page(), each -> shown(each, asked)))
        .withInner(new SearchResult.Inner(inner, result.inner().ofGroups()));
  }

  /** A source that a server has cut is cut again, or it would keep objects for hidden keys. */
  private SearchResult.Shown shown(SearchResult.Shown hit, SourceFilter asked) {
    Listing listing = withoutHidden(hit.listing());
    return new SearchResult.Shown(
        hit.hit(), hit.whole() ? listing : listing.cutTo(asked), hit.whole());
  }

  /** A read by id as the user sees it. A tombstone does not say whose it is. */
  public ReadResult shown(ReadResult read) {
    return switch (read) {
      case ReadResult.Found(Listing listing) ->
          admits(listing) ? new ReadResult.Found(withoutHidden(listing)) : ReadResult.ABSENT;
      case ReadResult.Absent _ -> filter == null ? read : ReadResult.ABSENT;
      case ReadResult.Unconfirmed _ -> read;
    };
  }

  public Listing withoutHidden(Listing listing) {
    return listing.deleted() || hidden().isEmpty() ? listing : listing.cutTo(hiding::apply);
  }

  /** Whether a whole listing is the user's. */
  public boolean admits(Listing listing) {
    if (filter == null) {
      return true;
    } else if (listing.mappingVersion() > whole.info().mappingVersion()) {
      throw ApiException.unanswered(
          "[" + listing.id() + "]: this router has yet to learn of a new mapping. Try again");
    }
    return Recheck.hit(whole.schema(), Plan.of(filter(), 0), listing) != null;
  }

  /**
   * Whether a field holds only plain values, which the user sees and the filter does not rest on.
   */
  public boolean ignores(String path) {
    Mapped.Leaf field = whole.schema().field(path);
    return field != null
        && field.subFields().isEmpty()
        && field.copyTo().isEmpty()
        && !field.ignoreMalformed()
        && !hiding.covers(path)
        && !FieldsRead.by(List.of(filter())).test(path);
  }

  /** The top-level fields whose values can bear on whether a listing is the user's. */
  public List<String> filtersOn() {
    List<String> known = filtersOn;
    if (known == null) {
      FieldsRead read = FieldsRead.by(List.of(filter()));
      known =
          whole.schema().leaves().stream()
              .filter(
                  leaf ->
                      read.test("_ignored")
                          || read.test(topOf(leaf.path()))
                          || leaf.copyTo().stream().map(Fence::topOf).anyMatch(read))
              .map(leaf -> topOf(leaf.path()))
              .distinct()
              .toList();
      filtersOn = known;
    }
    return known;
  }

  private static String topOf(String path) {
    return path.split("\\.", 2)[0];
  }

  /** Whether the filter leaves room for some listing of that id. */
  public boolean admitsId(String id) {
    Node ofIds = byIdAlone(Nodes.unscored(filter()), true);
    return ofIds instanceof Node.All
        || Recheck.hit(whole.schema(), Plan.of(ofIds, 0), asWrittenNow(id, "{}".getBytes(UTF_8)))
            != null;
  }

  /** The filter, with whatever reads more than the id taken to hold, or else to fail. */
  private static Node byIdAlone(Node filter, boolean holds) {
    return switch (filter) {
      case Node.Bool n ->
          Nodes.bool(
              Lists.map(n.must(), each -> byIdAlone(each, holds)),
              Lists.map(n.should(), each -> byIdAlone(each, holds)),
              Lists.map(n.filter(), each -> byIdAlone(each, holds)),
              Lists.map(n.mustNot(), each -> byIdAlone(each, !holds)),
              n.minimumShould());
      case Node.All _, Node.None _ -> filter;
      case Node.TermSet n when n.field().equals(LuceneLayout.ID) -> n;
      case Node.Prefix n when n.field().equals(LuceneLayout.ID) -> n;
      case Node.Wildcard n when n.field().equals(LuceneLayout.ID) -> n;
      case Node.Caseless n when n.field().equals(LuceneLayout.ID) -> n;
      case Node.Regexp n when n.field().equals(LuceneLayout.ID) -> n;
      case Node.TermRange n when n.field().equals(LuceneLayout.ID) -> n;
      default -> holds ? Node.ALL : Node.NONE;
    };
  }

  /** Whether a checked source would be the user's if it were written now. */
  public boolean admits(String id, byte[] source) {
    return admits(asWrittenNow(id, source));
  }

  private Listing asWrittenNow(String id, byte[] source) {
    int version = whole.info().mappingVersion();
    return new Listing(
        whole.id(), Hashes.of(id), id, source, 1, false, 0, 1, version, new Owner(0, 0, 0));
  }
}
