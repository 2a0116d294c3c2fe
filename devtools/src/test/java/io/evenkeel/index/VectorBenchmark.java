package io.evenkeel.index;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.value.VectorSpace;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Point;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Searches;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.KnnVectorsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104HnswScalarQuantizedVectorsFormat;
import org.apache.lucene.codecs.lucene99.Lucene99HnswVectorsFormat;
import org.apache.lucene.codecs.perfield.PerFieldKnnVectorsFormat;
import org.apache.lucene.document.KnnFloatVectorField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.KnnFloatVectorQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.VectorUtil;

/**
 * Times the ten nearest vectors by the kernel's scan and by Lucene's HNSW, on one thread, with the
 * corpus's places and radii. Its arguments are a folder for Lucene's index, which it reuses, and
 * two files of embeddings as little-endian floats: sentences, and queries. See journal/vectors.md.
 */
final class VectorBenchmark {
  private static final int DIMENSION = 384;
  private static final int LISTINGS = 200_000;
  private static final int SEARCHES = 400;
  private static final int K = 10;
  private static final Corpus CORPUS = new Corpus(1, LISTINGS);

  /** {@code within} is null for no radius. */
  private record Asked(float[] vector, Node.Distance within) {}

  private interface Engine {
    List<Integer> nearest(Asked asked) throws IOException;
  }

  private VectorBenchmark() {}

  static void main(String[] args) throws IOException {
    List<float[]> sentences = read(Path.of(args[1]));
    List<float[]> queries = read(Path.of(args[2]));
    IndexSearcher lucene = lucene(Path.of(args[0]), sentences);
    List<LiveSegment> base = base(sentences);
    Map<String, Engine> engines = new LinkedHashMap<>();
    engines.put("scan", asked -> scan(base, asked));
    for (String field : List.of("floats", "bytes")) {
      for (int beam : new int[] {K, 40, 100}) {
        engines.put(
            "HNSW of " + field + ", beam " + beam, asked -> walk(lucene, field, beam, asked));
      }
    }
    var searches = new Searches(CORPUS, Searches.Mix.FULL, 1);
    List<Node.Distance> circles =
        LongStream.iterate(0, n -> n + 1)
            .boxed()
            .flatMap(n -> searches.search(n).filters().stream())
            .filter(Search.Filter.Within.class::isInstance)
            .map(Search.Filter.Within.class::cast)
            .map(
                each ->
                    new Node.Distance(
                        "at",
                        each.centre().latitude(),
                        each.centre().longitude(),
                        1000.0 * each.kilometres()))
            .limit(SEARCHES)
            .toList();
    System.out.println(
        "Listings within a radius: "
            + circles.stream()
                .mapToLong(circle -> SmallIndex.search(base, Plan.of(circle, 0)).total())
                .summaryStatistics());
    for (boolean radius : new boolean[] {true, false}) {
      System.out.println(radius ? "With a radius" : "Without");
      time(
          engines,
          IntStream.range(0, SEARCHES)
              .mapToObj(
                  i ->
                      new Asked(
                          queries.get(i * queries.size() / SEARCHES),
                          radius ? circles.get(i) : null))
              .toList());
    }
  }

  /** The engines take turns. Recall is measured against the first, which is exact. */
  private static void time(Map<String, Engine> engines, List<Asked> searches) throws IOException {
    Map<String, String> lines = new LinkedHashMap<>();
    Map<Asked, List<Integer>> exact = new HashMap<>();
    for (int round = -2; round < 3; round++) {
      for (var engine : engines.entrySet()) {
        long found = 0;
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (Asked asked : searches) {
          List<Integer> nearest = engine.getValue().nearest(asked);
          found +=
              exact.computeIfAbsent(asked, _ -> nearest).stream().filter(nearest::contains).count();
        }
        long micros =
            (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
                / 1000
                / SEARCHES;
        double recall = (double) found / exact.values().stream().mapToInt(List::size).sum();
        lines.merge(
            engine.getKey(),
            round == -2
                ? "recall %.3f, µs of CPU".formatted(recall)
                : round < 0 ? "" : " " + micros,
            String::concat);
      }
    }
    lines.forEach((name, line) -> System.out.println("  " + name + ": " + line));
  }

  private static List<Integer> scan(List<LiveSegment> base, Asked asked) {
    Node near = new Node.Near("v", asked.vector, VectorSpace.COSINESIMIL, 1);
    return SmallIndex.search(
            base, Plan.of(asked.within == null ? near : Nodes.filtered(near, asked.within), K))
        .hits()
        .stream()
        .map(hit -> (int) hit.seqNo())
        .toList();
  }

  private static List<Integer> walk(IndexSearcher lucene, String field, int beam, Asked asked)
      throws IOException {
    Node.Distance circle = asked.within;
    Query filter =
        circle == null
            ? null
            : LatLonPoint.newDistanceQuery(
                "at", circle.latitude(), circle.longitude(), circle.meters());
    return Stream.of(
            lucene.search(new KnnFloatVectorQuery(field, asked.vector, beam, filter), K).scoreDocs)
        .map(hit -> hit.doc)
        .toList();
  }

  /** The mean of four sentences that stand near each other. */
  private static float[] vector(List<float[]> sentences, int listing) {
    var random = new SplittableRandom(listing);
    int first = random.nextInt(sentences.size() - 16);
    float[] sum = new float[DIMENSION];
    random
        .ints(4, first, first + 16)
        .forEach(sentence -> VectorUtil.add(sum, sentences.get(sentence)));
    return VectorUtil.l2normalize(sum);
  }

  private static List<LiveSegment> base(List<float[]> sentences) {
    List<Delta> deltas = new ArrayList<>();
    for (int n = 0; n < LISTINGS; n++) {
      if (deltas.isEmpty() || deltas.getLast().fullness() >= 1) {
        deltas.add(new Delta());
      }
      Point at = CORPUS.job(n).location();
      long[] point = {
        new LatLonDocValuesField("at", at.latitude(), at.longitude()).numericValue().longValue()
      };
      deltas
          .getLast()
          .add(
              0,
              SmallIndex.listing(n, new byte[0]),
              new AnalysedListing(
                  List.of(),
                  List.of(new AnalysedListing.Numbers("at", true, point)),
                  Map.of("v", vector(sentences, n)),
                  Map.of()));
    }
    List<LiveSegment> base =
        SmallIndex.folded(deltas.stream().map(delta -> LiveSegment.of(delta.view())).toList());
    deltas.forEach(Delta::close);
    return base;
  }

  /** One segment, with a graph of the default size over the floats, and one over their bytes. */
  private static IndexSearcher lucene(Path folder, List<float[]> sentences) throws IOException {
    var directory = FSDirectory.open(folder);
    if (!DirectoryReader.indexExists(directory)) {
      var byField =
          new PerFieldKnnVectorsFormat() {
            @Override
            public KnnVectorsFormat getKnnVectorsFormatForField(String field) {
              return field.equals("floats")
                  ? new Lucene99HnswVectorsFormat()
                  : new Lucene104HnswScalarQuantizedVectorsFormat();
            }
          };
      var codec =
          new FilterCodec(Codec.getDefault().getName(), Codec.getDefault()) {
            @Override
            public KnnVectorsFormat knnVectorsFormat() {
              return byField;
            }
          };
      try (var writer =
          new IndexWriter(
              directory,
              new IndexWriterConfig()
                  .setCodec(codec)
                  .setRAMBufferSizeMB(1900)
                  .setUseCompoundFile(false))) {
        for (int n = 0; n < LISTINGS; n++) {
          Point at = CORPUS.job(n).location();
          float[] vector = vector(sentences, n);
          writer.addDocument(
              List.of(
                  new LatLonPoint("at", at.latitude(), at.longitude()),
                  new KnnFloatVectorField("floats", vector, VectorSimilarityFunction.DOT_PRODUCT),
                  new KnnFloatVectorField("bytes", vector, VectorSimilarityFunction.DOT_PRODUCT)));
        }
      }
      System.out.println(
          "Seconds of CPU to build both graphs: "
              + ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000_000);
    }
    var searcher = new IndexSearcher(DirectoryReader.open(directory));
    searcher.setQueryCache(null);
    return searcher;
  }

  private static List<float[]> read(Path file) throws IOException {
    var floats =
        ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    List<float[]> vectors = new ArrayList<>();
    while (floats.hasRemaining()) {
      vectors.add(new float[DIMENSION]);
      floats.get(vectors.getLast());
    }
    return vectors;
  }
}
