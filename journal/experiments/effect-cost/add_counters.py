"""Run in the root of a scratch checkout. Each node then writes its counters to /tmp/dbg-PID.log every 150 ms."""


def sub(path, old, new):
    text = open(path).read()
    assert old in text, (path, old)
    open(path, "w").write(text.replace(old, new, 1))


K = "core/src/main/java/dev/surety/core/"
open(K + "port/Dbg.java", "w").write(
    """package dev.surety.core.port;
import java.util.concurrent.atomic.*;
public final class Dbg {
  public static final String[] N={"hit","miss","calls","commitMs","waitMs","callMs","hs","bursts","entries","cmds","G_limit","G_held","G_queue","G_conn","G_cwait"};
  public static final AtomicLongArray V=new AtomicLongArray(N.length);
  public static void add(int i,long n){V.addAndGet(i,n);}
  static { Thread t=new Thread(()->{ try(var o=new java.io.PrintStream("/tmp/dbg-"+ProcessHandle.current().pid()+".log")){ while(true){Thread.sleep(150);
    var b=new StringBuilder().append(System.currentTimeMillis()); long c=Math.max(1,V.get(2));
    for(int i=0;i<N.length;i++){long v=N[i].startsWith("G_")?V.get(i):V.getAndSet(i,0); if(N[i].endsWith("Ms"))v=v/c/1000000; b.append(' ').append(N[i]).append('=').append(v);} o.println(b);o.flush();}}catch(Exception e){} }); t.setDaemon(true); t.start(); }
}
"""
)
D = "dev.surety.core.port.Dbg"
sub(K + "reconcile/Reconciler.java", "    var permitRequest =", "    " + D + ".add(1,1);\n    var permitRequest =")
sub(
    K + "reconcile/Reconciler.java",
    "      calls.startAttempt(lane, StartAttempt.newBuilder().setAccount(request.getAccount())",
    "      "
    + D
    + ".add(0,1);"
    + D
    + ".add(1,-1);\n      calls.startAttempt(lane, StartAttempt.newBuilder().setAccount(request.getAccount())",
)
sub(
    K + "schedule/GrantedPermit.java",
    "    innermostScope.defaultLimit.recordCall(",
    '    if(request.provider().equals("instant")){%s.add(2,1);%s.add(3,commitEndNs-grantNs);%s.add(4,startNs-commitEndNs);%s.add(5,nowNs-startNs);%s.V.set(10,innermostScope.defaultLimit.getPermitCount());%s.V.set(11,innermostScope.root.getPermitCount());%s.V.set(12,innermostScope.root.totalWaiterCount);}\n    innermostScope.defaultLimit.recordCall('
    % ((D,) * 7),
)
sub(
    K + "leader/CommandBatcher.java",
    "    inFlight.addLast(submissions);\n    log.",
    "    inFlight.addLast(submissions);%s.add(8,1);%s.add(9,submissions.size());\n    log." % (D, D),
)
C = "connectors/src/main/java/dev/surety/connectors/"
sub(C + "ConnectionPool.java", "    openCount++;", "    openCount++;%s.add(6,1);%s.add(13,1);" % (D, D))
sub(C + "ConnectionPool.java", "    openCount--;", "    openCount--;%s.add(13,-1);" % (D))
sub(C + "ConnectionWaiters.java", "    size++;", "    size++;%s.add(14,1);" % (D))
sub(C + "ConnectionWaiters.java", "    size--;", "    size--;%s.add(14,-1);" % (D))
sub(
    "node/src/main/java/dev/surety/node/partition/PartitionLoop.java",
    "    long wakeNs = 0;",
    "    long wakeNs = 0;%s.add(7,1);" % D,
)
