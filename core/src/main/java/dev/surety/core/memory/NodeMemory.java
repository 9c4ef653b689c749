package dev.surety.core.memory;

import dev.surety.protocol.ResourceBudget;
import java.util.ArrayList;
import java.util.List;

/** The stages of each {@link MemoryPool}, and the limits that follow from a pool's size. */
public final class NodeMemory {
  /** One budget, with its labels for metrics. */
  public record Stage(MemoryPool pool, String name, ResourceBudget budget) {}

  /** The objects of the headers beyond a request's usual number. */
  public final ResourceBudget headers;

  public final ResourceBudget requestBodies;

  /** Requests on their way to a leader, and the ones that other nodes forwarded here. */
  public final ResourceBudget routedRequests;

  /** Requests that wait for their events, on the node that answers them and on the leader. */
  public final ResourceBudget waits;

  /** Pages that are being read, which are then counted in {@link #pages}. */
  public final ResourceBudget reads;

  public final ResourceBudget pages;

  /** What sockets have not taken of all output, beyond its page. */
  public final ResourceBudget unsentOutput;

  /** Large states that are being read for a delivery. */
  public final ResourceBudget stateLoads;

  /** Deliveries that a worker's socket has not taken yet. */
  public final ResourceBudget deliveries;

  /** Results and evidence, from their arrival until their log entry is applied. */
  public final ResourceBudget commands;

  public final ResourceBudget calls;
  public final ResourceBudget mediumReplies;
  public final ResourceBudget largeReplies;
  public final ResourceBudget lanes;

  /** Admits one change of the configuration above its limit, which a leader then commits. */
  public final ResourceBudget configurations;

  /** Large entries that replicas replay, until their changes are written. Outside the pools. */
  public final ResourceBudget replayedEntries;

  /** A fixed part of {@link MemoryPool#CONNECTIONS}, which a count of connections enforces. */
  public final long anonymousConnectionBytes;

  /** A fixed part of {@link MemoryPool#REPLICAS}, which the replicas divide equally. */
  public final long writeBufferBytes;

  /** The body of one append, of which a node holds several copies. */
  public final long maxAppendBytes;

  /** The unsent requests to one peer. */
  public final long maxPeerBufferBytes;

  /** The parsed outputs of one message of a worker. */
  public final long maxWorkerMessageBytes;

  /** The tokens from resolvers, which are outside the pools. */
  public final long tokenCacheBytes;

  /** The scheduler's accounts and targets, which are outside the pools. */
  public final long maxScopeBytes;

  private final List<Stage> stages = new ArrayList<>();

  public NodeMemory(long heapBytes) {
    tokenCacheBytes = heapBytes / 64;
    configurations = new ResourceBudget(heapBytes / 1024);
    maxScopeBytes = heapBytes / 4;
    replayedEntries = new ResourceBudget(heapBytes / 32);
    long poolBytes = MemoryPool.CONNECTIONS.getBytes(heapBytes);
    anonymousConnectionBytes = poolBytes / 5 * 4;
    headers =
        addStage(
            MemoryPool.CONNECTIONS,
            "headers",
            new ResourceBudget(poolBytes - anonymousConnectionBytes));

    // A first stage that filled its pool would admit work that the next one has to refuse.
    poolBytes = MemoryPool.REQUESTS.getBytes(heapBytes);
    maxAppendBytes = poolBytes / 8;
    maxPeerBufferBytes = poolBytes / 2;
    var pool = ResourceBudget.createPool(poolBytes, poolBytes / 8 * 3, poolBytes, poolBytes / 2);
    requestBodies = addStage(MemoryPool.REQUESTS, "request_bodies", pool.get(0));
    routedRequests = addStage(MemoryPool.REQUESTS, "routed_requests", pool.get(1));
    waits = addStage(MemoryPool.REQUESTS, "waits", pool.get(2));

    poolBytes = MemoryPool.RESPONSES.getBytes(heapBytes);
    pool = ResourceBudget.createPool(poolBytes, poolBytes / 3, poolBytes, poolBytes);
    reads = addStage(MemoryPool.RESPONSES, "reads", pool.get(0));
    pages = addStage(MemoryPool.RESPONSES, "pages", pool.get(1));
    unsentOutput = addStage(MemoryPool.RESPONSES, "unsent_output", pool.get(2));

    poolBytes = MemoryPool.PROCESSING.getBytes(heapBytes);
    maxWorkerMessageBytes = poolBytes;
    pool = ResourceBudget.createPool(poolBytes, poolBytes / 2, poolBytes / 2, poolBytes / 2);
    stateLoads = addStage(MemoryPool.PROCESSING, "state_loads", pool.get(0));
    deliveries = addStage(MemoryPool.PROCESSING, "deliveries", pool.get(1));
    commands = addStage(MemoryPool.PROCESSING, "commands", pool.get(2));

    poolBytes = MemoryPool.CALLS.getBytes(heapBytes);
    pool = ResourceBudget.createPool(poolBytes, poolBytes, poolBytes / 2, poolBytes / 2);
    calls = addStage(MemoryPool.CALLS, "calls", pool.get(0));
    mediumReplies = addStage(MemoryPool.CALLS, "medium_replies", pool.get(1));
    largeReplies = addStage(MemoryPool.CALLS, "large_replies", pool.get(2));

    poolBytes = MemoryPool.REPLICAS.getBytes(heapBytes);
    writeBufferBytes = poolBytes / 3;
    lanes =
        addStage(MemoryPool.REPLICAS, "lanes", new ResourceBudget(poolBytes - writeBufferBytes));
  }

  public List<Stage> listStages() {
    return List.copyOf(stages);
  }

  private ResourceBudget addStage(MemoryPool pool, String name, ResourceBudget budget) {
    stages.add(new Stage(pool, name, budget));
    return budget;
  }
}
