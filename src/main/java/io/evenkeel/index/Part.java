package io.evenkeel.index;

import io.evenkeel.index.kernel.Edition;
import io.evenkeel.index.kernel.KernelSearch;
import io.evenkeel.index.lucene.LuceneSearch;
import io.evenkeel.index.lucene.Selection;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Some shares of one index, searched by the kernel if it can and otherwise by Lucene. */
final class Part {
  private static final Counter SEARCHES =
      Counter.builder()
          .name("evenkeel_index_searches_total")
          .help("Searches of this server's indexes, by what answered them.")
          .labelNames("engine")
          .withoutExemplars()
          .register();
  private static final CounterDataPoint BY_KERNEL = SEARCHES.labelValues("kernel");
  private static final CounterDataPoint BY_CACHE = SEARCHES.labelValues("cache");
  private static final CounterDataPoint BY_LUCENE = SEARCHES.labelValues("lucene");

  private final Segments segments;
  private final Selection selection;
  private final @Nullable KernelSearch kernel;
  private final RecentAnswers recent = new RecentAnswers();
  private volatile @Nullable LuceneSearch lucene;

  Part(Segments segments, Selection selection) {
    this.segments = segments;
    this.selection = selection;
    Edition edition = segments.edition();
    this.kernel = edition == null ? null : edition.select(selection);
  }

  Segments segments() {
    return segments;
  }

  Partial search(Plan plan) throws IOException {
    int hash = RecentAnswers.hash(plan);
    Partial answer = recent.get(plan, hash);
    if (answer != null) {
      BY_CACHE.inc();
      return answer;
    }
    answer = byKernel(plan);
    (answer != null ? BY_KERNEL : BY_LUCENE).inc();
    answer = answer != null ? answer : byLucene(plan);
    recent.put(plan, hash, answer);
    return answer;
  }

  @Nullable Partial byKernel(Plan plan) throws IOException {
    return kernel == null ? null : kernel.search(plan);
  }

  Partial byLucene(Plan plan) throws IOException {
    LuceneSearch search = lucene;
    if (search == null) {
      search = new LuceneSearch(segments.reader(), segments.roles(), selection);
      lucene = search;
    }
    return search.search(plan);
  }
}
