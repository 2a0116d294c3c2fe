package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.kernel.KernelSearch;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.LuceneSearch;
import io.evenkeel.index.lucene.SegmentRoles;
import io.evenkeel.index.lucene.Selection;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;

/** Listings dealt to in-memory indexes, searched as a router would: by plan, wire and merge. */
final class SmallCluster implements TermStatistics {
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);
  private static final Codec<Partial> PARTIALS = Codec.of(Partial.class);

  private final Schema schema;
  private final List<String> listings;
  private final List<Server> servers = new ArrayList<>();
  private final Map<String, Terms> fields = new HashMap<>();

  SmallCluster(Schema schema, List<String> listings, int serverCount) throws IOException {
    this.schema = schema;
    this.listings = listings;
    var readers = new IndexReader[serverCount];
    for (int server = 0; server < serverCount; server++) {
      readers[server] = index(server, serverCount);
      List<SegmentRoles> roles = new ArrayList<>();
      for (LeafReaderContext leaf : readers[server].leaves()) {
        roles.add(new SegmentRoles(leaf.reader()));
      }
      var all = new Selection(Map.of(0, new Selection.Owners(0, Set.of(0))));
      KernelSearch kernel =
          new Kernel(Path.of(System.getProperty("java.io.tmpdir")), 1 << 24, 3, () -> 0L)
              .advance(readers[server], roles)
              .select(all);
      servers.add(new Server(new LuceneSearch(readers[server], roles, all), kernel));
    }
    var whole = new MultiReader(readers);
    for (Mapped.Leaf field : schema.leaves()) {
      fields.put(field.path(), MultiTerms.getTerms(whole, field.path()));
    }
  }

  private IndexReader index(int server, int serverCount) throws IOException {
    var config =
        new IndexWriterConfig(LuceneLayout.ANALYZER)
            .setMaxBufferedDocs(serverCount == 1 ? 1000 : 5);
    try (var writer =
        new IndexWriter(
            new ByteBuffersDirectory(), config.setMergePolicy(NoMergePolicy.INSTANCE))) {
      for (int i = server; i < listings.size(); i += serverCount) {
        assertThat(schema.check(listing(i).source()).newFields()).isNull();
        List<IndexableField> document = ListingFields.of(schema, 0, listing(i));
        document.add(new NumericDocValuesField(ListingFields.SERIAL, i));
        writer.addDocument(document);
      }
      return DirectoryReader.open(writer);
    }
  }

  Listing listing(int number) {
    String id = String.valueOf(number);
    byte[] source = listings.get(number).getBytes(UTF_8);
    return new Listing(1, Hashes.of(id), id, source, 1, false, number, 1, 0, Owner.of(0));
  }

  SearchRequest parse(String body) {
    return new SearchParser("fixture", schema, this, 1_800_000_000_000L)
        .search(body.getBytes(UTF_8), Map.of());
  }

  Partial run(Plan plan) throws IOException {
    Plan sent = PLANS.decode(PLANS.encode(plan));
    Partial merged = Partial.EMPTY;
    for (Server server : servers) {
      Partial received = PARTIALS.decode(PARTIALS.encode(server.search(sent)));
      merged = Partial.merge(plan, List.of(merged, received));
    }
    return merged;
  }

  /** The response to a search, or an object with only a {@code status} if it is refused. */
  JsonNode search(String body) throws IOException {
    SearchRequest request;
    try {
      request = parse(body);
    } catch (ApiException e) {
      return StrictJson.newObject().put("status", e.status()).put("reason", e.reason());
    }
    var out = new StringWriter();
    try (JsonGenerator json = StrictJson.MAPPER.createGenerator(out)) {
      write(request, run(request.plan()), json);
    }
    return Fixture.json(out.toString());
  }

  private void write(SearchRequest request, Partial merged, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeObjectFieldStart("hits");
    json.writeObjectField("total", Map.of("value", merged.total()));
    json.writeArrayFieldStart("hits");
    for (Hit hit : merged.hits().stream().skip(request.from()).toList()) {
      byte[] source = listings.get(Integer.parseInt(hit.id())).getBytes(UTF_8);
      json.writeStartObject();
      json.writeStringField("_id", hit.id());
      json.writeObjectField("_score", request.plan().scored() ? Float.valueOf(hit.score()) : null);
      if (request.source().enabled()) {
        json.writeFieldName("_source");
        json.writeRawValue(new String(request.source().apply(source), UTF_8));
      }
      request.writeSort(hit, json);
      request.writeHighlight(source, json);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
    request.writeAggregations(merged, true, json);
    json.writeEndObject();
  }

  /** Answers by the kernel where it can, and requires Lucene to find the same. */
  private record Server(LuceneSearch lucene, KernelSearch kernel) {
    Partial search(Plan plan) throws IOException {
      Partial general = lucene.search(plan);
      Partial fast = kernel.search(plan);
      if (fast == null) {
        return general;
      }
      assertThat(fast.total()).as("the kernel's total").isEqualTo(general.total());
      assertThat(fast.hits()).as("the kernel's hits").isEqualTo(general.hits());
      return fast;
    }
  }

  private interface Count {
    long of(Terms terms) throws IOException;
  }

  private long count(String field, Count count) {
    try {
      return fields.get(field) == null ? 0 : count.of(fields.get(field));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long docCount(String field) {
    return count(field, Terms::getDocCount);
  }

  @Override
  public long sumTotalTermFreq(String field) {
    return count(field, Terms::getSumTotalTermFreq);
  }

  @Override
  public long docFreq(String field, String term) {
    return count(
        field,
        terms -> {
          TermsEnum each = terms.iterator();
          return each.seekExact(new BytesRef(term)) ? each.docFreq() : 0;
        });
  }

  @Override
  public Collection<String> terms(String field) {
    List<String> all = new ArrayList<>();
    count(
        field,
        terms -> {
          TermsEnum each = terms.iterator();
          while (each.next() != null) {
            all.add(each.term().utf8ToString());
          }
          return all.size();
        });
    return all;
  }
}
