package dev.surety.connectors;

import java.io.Reader;
import java.util.List;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.comments.CommentLine;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * Builds YAML nodes that know only their line. The library gives each node two marks, which also
 * keep the whole text in memory at four bytes for each character.
 */
final class CompactComposer extends Composer {
  private static final int[] NO_TEXT = {};

  /** An account is one mapping. A file is merged on several parsed copies of all accounts. */
  private static final int HEAP_BYTES_PER_MAPPING = 4096;

  private final long maxHeapBytes;
  private Mark lineMark = new Mark("", 0, 0, 0, NO_TEXT, 0);

  private long mappingCount;

  CompactComposer(Reader reader, LoaderOptions options, long maxHeapBytes) {
    super(new ParserImpl(new StreamReader(reader), options), new Resolver(), options);
    this.maxHeapBytes = maxHeapBytes;
  }

  @Override
  protected Node composeScalarNode(String anchor, List<CommentLine> blockComments) {
    var node = (ScalarNode) super.composeScalarNode(anchor, blockComments);
    Mark mark = getLineMark(node);
    return new ScalarNode(node.getTag(), node.getValue(), mark, mark, node.getScalarStyle());
  }

  @Override
  protected Node composeMappingNode(String anchor) {
    if (++mappingCount > maxHeapBytes / HEAP_BYTES_PER_MAPPING) {
      throw new ConfigurationException(
          ("accounts: the limit is about %d while a node has a heap of %d MiB. Give every node 4 KiB"
                  + " of heap for each account, or use a resolver")
              .formatted(maxHeapBytes / HEAP_BYTES_PER_MAPPING, maxHeapBytes >> 20));
    }
    var node = (MappingNode) super.composeMappingNode(anchor);
    Mark mark = getLineMark(node);
    return new MappingNode(
        node.getTag(), true, List.copyOf(node.getValue()), mark, mark, node.getFlowStyle());
  }

  private Mark getLineMark(Node node) {
    int line = node.getStartMark().getLine();
    if (line != lineMark.getLine()) {
      lineMark = new Mark("", 0, line, 0, NO_TEXT, 0);
    }
    return lineMark;
  }
}
